//! The part that takes the others through the run's steps, and carries out its drains and moves.

use std::{path::Path, sync::mpsc, thread, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;

use super::{
    Part, Setup,
    board::{Board, Post, Step},
    record::{Direction, Record},
    remote::RemoteCluster,
};
use crate::{
    clock::{self, Time, seconds},
    cluster::{self, retry},
    run::{
        Census, Traffic,
        backend::Backend,
        events,
        history::History,
        limits::Limits,
        operator::Operator,
        stage, status,
        watch::{self, Watch},
    },
    workload::Share,
};

/// Long enough for every part to have read the start time before it comes.
const NOTICE: Duration = Duration::from_secs(1);
/// A part that has posted nothing for this long is gone.
const GONE_AFTER: Duration = Duration::from_secs(15);

struct Director<'a> {
    setup: &'a Setup,
    board: &'a Board,
    cluster: RemoteCluster<'a>,
    history: Mutex<History>,
    watch: Mutex<Watch>,
}

/// Returns when the run has ended, and the records of all parts that still live are in `records`.
pub(super) fn direct(setup: &Setup, records: &Path) -> Result<()> {
    let board = Board::open(setup, records)?;
    for fault in setup.faults.iter().filter(|_| !setup.options.is_control) {
        eprintln!("at {} s, {} will suffer {:?}", fault.at_s, fault.victim, fault.blow);
    }
    let cluster = RemoteCluster::new(setup, &board)?;
    let director = Director {
        setup,
        board: &board,
        cluster,
        history: Mutex::default(),
        watch: Mutex::default(),
    };
    let mut traffic = Traffic::default();
    if let Err(error) = director.take_all_steps(&mut traffic) {
        director.history.lock().cut_short(&error);
        status::note(&director.history, &director.cluster, &setup.options.plan);
    }
    board.gossip.lock().step = Step::Ended;
    director.wait_for_records();
    let workload = &setup.population.workload;
    let direction = Direction {
        workload: workload.text.clone(),
        seed: workload.seed,
        layout: setup.layout.clone(),
        is_control: setup.options.is_control,
        settings: setup.options.plan.settings.to_string(),
        idle_ping: setup.options.idle_ping(),
        history: director.history.into_inner(),
        watch: director.watch.into_inner(),
        traffic,
    };
    Record { direction: Some(direction), ..Record::new(Part::Director, setup.fingerprint) }
        .write(records)
        .map(drop)
}

impl Director<'_> {
    fn take_all_steps(&self, traffic: &mut Traffic) -> Result<()> {
        let patience = self.setup.options.patience;
        let Limits { for_all_actors, for_all_clients } =
            Limits::new(&self.setup.population, patience);
        stage("waiting for the parts", || self.wait_for_parts())?;
        self.board.gossip.lock().step = Step::Joining;
        stage(&format!("starting {} nodes", self.setup.options.plan.nodes), || {
            self.wait_settled()
        })?;
        self.take(Step::Seeding, "seeding", for_all_actors)?;
        self.take(Step::PointingReports, "telling actors where to report", for_all_actors)?;
        self.take(Step::LoggingIn, "logging in", for_all_clients)?;
        stage("settling", || {
            self.setup.population.workload.has_seats().then(|| watch::await_seats(&self.cluster));
            self.wait_settled()
        })?;
        traffic.census = Census::of(&self.cluster, 0);
        traffic.timed = self.play()?;
        self.take(Step::Stopping, "waiting for the last answers", patience)?;
        traffic.census.include(Census::of(&self.cluster, 0));
        self.take(Step::LoggingOut, "logging out", for_all_clients)?;
        self.take(Step::StoppingTimers, "stopping the timers", for_all_actors)?;
        self.take(Step::Checking, "checking the actors", for_all_actors)
    }

    /// Waits until every part has posted, and the directory and the store run.
    fn wait_for_parts(&self) -> Result<()> {
        let limit = self.setup.earliest_start.since(clock::now()) + self.setup.options.patience;
        let is_ready =
            |part, post: &Post| post.is_running || matches!(part, Part::Node(_) | Part::Load(_));
        self.wait_until(limit, || self.expect_of(self.setup.layout.others(), is_ready))
    }

    fn wait_settled(&self) -> Result<()> {
        let nodes = self.setup.options.plan.nodes;
        self.wait_until(Duration::from_secs(60 + nodes as u64), || {
            let (overview, statuses) = (self.cluster.overview()?, self.cluster.statuses());
            let at_rest =
                statuses.iter().filter(|status| status.ready && status.moves.is_empty()).count();
            ensure!(
                at_rest == nodes,
                "{at_rest} of {nodes} nodes are ready and have no move under way"
            );
            ensure!(
                overview.settled && overview.members.len() == nodes,
                "the cluster hasn't settled"
            );
            Ok(())
        })
    }

    /// Begins a step, and waits until every load has finished it.
    fn take(&self, step: Step, name: &str, limit: Duration) -> Result<()> {
        self.publish_nodes();
        self.board.gossip.lock().step = step;
        let loads = || (1..=self.setup.layout.loads).map(Part::Load);
        stage(name, || {
            self.wait_until(limit, || self.expect_of(loads(), |_, post| post.finished >= step))
        })
    }

    fn expect_of(
        &self,
        parts: impl Iterator<Item = Part>,
        is_done: impl Fn(Part, &Post) -> bool,
    ) -> Result<()> {
        let is_late =
            |part: &Part| self.board.post_of(*part).is_none_or(|(post, _)| !is_done(*part, &post));
        let late: Vec<_> = parts.filter(is_late).map(|part| part.to_string()).collect();
        ensure!(late.is_empty(), "it still waited for {}", late.join(", "));
        Ok(())
    }

    /// Tries `check` until it passes, but gives up at once if the run can't go on.
    fn wait_until(&self, limit: Duration, check: impl Fn() -> Result<()>) -> Result<()> {
        let outcome = retry(limit, || {
            self.fatal_failure().map_or_else(|| check().map(Ok), |error| Ok(Err(error)))
        });
        outcome.with_context(|| format!("it took over {limit:.0?}"))?
    }

    /// The run needs every load to its end, and the servers until its traffic starts. After that, a
    /// server's failure only fails the run.
    fn fatal_failure(&self) -> Option<anyhow::Error> {
        let is_playing = self.board.gossip.lock().start.is_some();
        let mut needed =
            self.setup.layout.others().filter(|part| !is_playing || matches!(part, Part::Load(_)));
        needed.find_map(|part| match self.board.post_of(part)? {
            (Post { failure: Some(failure), .. }, _) => Some(anyhow!(failure)),
            (Post { finished: Step::Checking, .. }, _) => None,
            (_, age) => (age > GONE_AFTER).then(|| anyhow!("{part} has fallen silent")),
        })
    }

    /// Says which nodes take new clients, and how their machines' clocks stand.
    fn publish_nodes(&self) {
        let open: Vec<_> =
            self.cluster.unharmed().iter().flat_map(|node| cluster::number(node)).collect();
        let lag =
            |node| self.board.post_of(Part::Node(node)).map_or(0, |(post, _)| post.clock_lag_us);
        let clock_lags_us = (1..=self.setup.layout.nodes.len()).map(lag).collect();
        let mut gossip = self.board.gossip.lock();
        gossip.clock_lags_us = clock_lags_us;
        if !open.is_empty() {
            gossip.open_nodes = open;
        }
    }

    /// The warm-up and the events. Returns the time that was timed.
    fn play(&self) -> Result<(Time, Time)> {
        let Self {
            setup: Setup { population, options, layout, earliest_start, .. },
            cluster,
            history,
            watch,
            ..
        } = self;
        let start = (*earliest_start).max(clock::now() + NOTICE);
        let zero = start + seconds(population.workload.warmup_s);
        eprintln!(
            "the warm-up ends at {:.3}, and starts {:.1?} after --start-at",
            zero.0 as f64 / 1e6,
            start.since(*earliest_start)
        );
        let mut gossip = self.board.gossip.lock();
        (gossip.step, gossip.start) = (Step::Playing, Some(start));
        drop(gossip);
        clock::sleep_until(start);
        let _reader = watch::read_directory(
            cluster::etcd_endpoints(&layout.directory),
            watch.lock().reads.clone(),
            (start, zero),
        )?;
        // It is never connected. The events only ask it for the actors' names.
        let backend = &Backend::new(population.clone(), Share::ALL, options.patience);
        let stage = Default::default();
        let events =
            events::Director { cluster, population, backend, watch, options, zero, history, stage };
        let (keep_watching, stop) = mpsc::channel::<()>();
        let end = thread::scope(|scope| {
            scope.spawn(move || {
                while stop.recv_timeout(Duration::from_secs(1))
                    == Err(mpsc::RecvTimeoutError::Timeout)
                {
                    self.publish_nodes();
                    watch::ask_the_nodes(watch, cluster);
                }
                watch::ask_the_nodes(watch, cluster);
            });
            events.direct();
            self.board.gossip.lock().step = Step::Stopping;
            drop(keep_watching);
            clock::now()
        });
        watch::look_for_the_given_up(watch, cluster);
        Ok((zero, end))
    }

    fn wait_for_records(&self) {
        let is_awaited = |part: &Part| {
            !self.board.handed_in.lock().contains(part)
                && self.board.post_of(*part).is_some_and(|(_, age)| age < GONE_AFTER)
        };
        // The merge names the records that are missing.
        let _ = retry(self.setup.options.patience, || {
            ensure!(!self.setup.layout.others().any(|part| is_awaited(&part)));
            Ok(())
        });
    }
}
