//! The threads of a process's hosts, while those are lent. Each is late by itself.

use std::collections::VecDeque;

use decant_core::api::operator::MemoryAudit;
use decant_core::ids::NodeId;
use decant_core::time::Now;
use decant_core::{Batch, HostPartition, Orders};

use super::{Happening, Host, Process, World};
use crate::agenda::Micros;
use crate::check::{Verdict, check_budget};
use crate::plan::pick;

#[derive(Default)]
pub(super) struct HostThreads {
    threads: Vec<Thread>,
    /// What is on its way to the control loop.
    letters: VecDeque<FromHost>,
}

#[derive(Default)]
struct Thread {
    host: Option<Box<HostPartition>>,
    orders: VecDeque<Orders>,
    wake_at: Option<Micros>,
}

#[allow(clippy::large_enum_variant, reason = "the largest is also the most frequent")]
enum FromHost {
    Batch(Batch),
    Itself(Box<HostPartition>),
}

impl Process {
    /// Of all its hosts, wherever they are.
    pub(super) fn audit_memory(&self) -> MemoryAudit {
        let HostThreads { threads, letters } = &self.hosts;
        let returning = letters.iter().filter_map(|it| match it {
            FromHost::Itself(host) => Some(host),
            FromHost::Batch(_) => None,
        });
        let away = threads.iter().flat_map(|it| &it.host).chain(returning);
        away.map(|it| it.audit_memory()).fold(self.node.audit_memory(), MemoryAudit::and)
    }

    pub(super) fn hear_hosts(&mut self, now: Now) {
        for letter in self.hosts.letters.drain(..) {
            match letter {
                FromHost::Batch(batch) => self.node.hear_host(now, batch),
                FromHost::Itself(host) => self.node.take_back(host),
            }
        }
    }
}

impl World {
    /// Ends a pass of the control loop. Now and then that lends a host, and more rarely it recalls one.
    pub(super) fn order_hosts(&mut self, host: Host) {
        let process = self.machines[host].process.as_mut().filter(|_| self.plan.lends_hosts);
        let Some(Process { node, hosts, .. }) = process else { return };
        hosts.threads.resize_with(node.host_count(), Thread::default);
        let (number, mut woken) = (self.rng.usize(..node.host_count()), Vec::new());
        match self.rng.u8(..) {
            0 => node.recall_host(number),
            1..8 => node.lend_host(number).into_iter().for_each(|lent| {
                hosts.threads[number].host = Some(lent);
                woken.push(number);
            }),
            _ => {}
        }
        for (number, orders) in node.orders_for_hosts() {
            hosts.threads[number].orders.push_back(orders);
            woken.push(number);
        }
        for number in woken {
            let time = self.now() + self.lag_of_a_thread();
            self.wake_host_by(host, number, time);
        }
    }

    fn wake_host_by(&mut self, host: Host, number: usize, time: Micros) {
        let time = time.max(self.machines[host].paused_until);
        let process = self.machines[host].process.as_mut().expect("it is running");
        let wake_at = &mut process.hosts.threads[number].wake_at;
        if wake_at.is_none_or(|at| time < at) {
            *wake_at = Some(time);
            self.agenda.at(time, Happening::HostThread(process.id, number));
        }
    }

    /// One pass of a lent host. It may take only its first orders, and so act on old news.
    pub(super) fn run_host(&mut self, node: NodeId, number: usize) -> Verdict {
        let (Some(host), time) = (self.host_of(node), self.now()) else { return Ok(()) };
        let process = self.machines[host].process.as_mut().expect("it is running");
        let (uptime, thread) = (process.uptime, &mut process.hosts.threads[number]);
        if thread.wake_at.take_if(|at| *at <= time).is_none() || thread.host.is_none() {
            return Ok(());
        } else if self.is_paused(host) {
            self.wake_host_by(host, number, time);
            return Ok(());
        }
        let (now, mut steps) = (self.clocks(host, uptime), self.draw_steps(host));
        let (most, lag) =
            (pick(&mut self.rng, &[1, 8, usize::MAX, usize::MAX]), self.rng.u64(..200));
        let process = self.machines[host].process.as_mut().expect("it is running");
        let Thread { host: lent, orders, .. } = &mut process.hosts.threads[number];
        let partition = lent.as_mut().expect("it is lent");
        orders.drain(..most.min(orders.len())).for_each(|it| partition.obey(now, it));
        // The budget may have changed by an order that it has yet to take.
        let is_audited = process.budget_bytes < u64::MAX && orders.is_empty();
        let before = is_audited.then(|| process.audit_memory());
        let HostThreads { threads, letters } = &mut process.hosts;
        let Thread { host: lent, orders, .. } = &mut threads[number];
        let partition = lent.as_mut().expect("it is lent");
        partition.advance(now, &mut || steps.checked_sub(1).map(|left| steps = left).is_some());
        let jobs = Vec::from_iter(std::iter::from_fn(|| partition.poll_job()));
        letters.extend(std::iter::from_fn(|| partition.poll_batch()).map(FromHost::Batch));
        let due = if orders.is_empty() { partition.deadline().0 } else { 0 };
        letters.extend(lent.take_if(|it| it.is_recalled()).map(FromHost::Itself));
        let has_letters = !letters.is_empty();
        if let Some(before) = before {
            check_budget(
                (process.budget_bytes, &self.plan.config),
                &before,
                &process.audit_memory(),
            )?;
        }
        self.wake_host_by(host, number, due.saturating_add_signed(-uptime).max(time + 50));
        has_letters.then(|| self.wake_by(host, time + lag));
        self.totals.count("passes of lent hosts", 1);
        jobs.into_iter().for_each(|job| self.queue_job(node, job));
        Ok(())
    }
}
