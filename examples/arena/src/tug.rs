//! A match: a tug of war between two teams, at 20 steps a second.

use std::collections::BTreeSet;
use std::time::Duration;

use decant::{
    Actor, Address, Client, Context, Create, Failure, Handle, HandleAnswer, HasView, Inbox,
    Message, Missed, Presence, Ref, Sender, SessionId, Tags, data, message,
};

use crate::player::{Finished, Found, Player, next_pause};

const STEP: Duration = Duration::from_millis(50);
/// Two minutes.
const STEPS: u64 = 2400;
const WINNING_LEAD: u32 = 100;

#[data]
#[derive(Default)]
pub struct Match {
    /// Once it is over, they have only the players who have yet to confirm their rewards.
    teams: [BTreeSet<Ref<Player>>; 2],
    /// Who has pulled since the last step. A second pull in one step gains nothing.
    pulling: BTreeSet<String>,
    field: Field,
}

/// What the players see.
#[data]
#[derive(Debug, Default, PartialEq)]
pub struct Field {
    pub pulled: [u32; 2],
    pub steps: u64,
    /// Whose connections are gone or weak.
    pub missing: BTreeSet<String>,
}

impl Field {
    fn is_over(&self) -> bool {
        self.pulled[0].abs_diff(self.pulled[1]) >= WINNING_LEAD || self.steps >= STEPS
    }
}

#[data]
pub(crate) struct Start {
    pub(crate) teams: [BTreeSet<Ref<Player>>; 2],
}
message!(Start, "start");

#[data]
pub struct Pull {}
message!(Pull, "pull");

#[data]
struct Step {}
message!(Step, "step");

/// A result that a player has yet to confirm.
#[data]
pub struct Reward {
    to: Ref<Player>,
    has_won: bool,
    pause: Duration,
}
message!(Reward, "reward");

impl Actor for Match {
    const KIND: &str = "match";
    const REAL_TIME: bool = true;
    const PRESENCE: bool = true;
    const CREATE: Create = Create::OnlyBy(&[Start::NAME]);
    const TAGS: &[&str] = &["player"];

    fn tags(&self, tags: &mut Tags) {
        tags.add_all("player", self.players().map(Ref::key));
    }

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Start>().internal::<Step>().public::<Pull>().view();
        inbox.internal::<Reward>().answer::<Finished>();
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        let plays = self.players().any(|it| it.key() == client.subject);
        plays.then_some(()).ok_or_else(|| "you aren't in this match".into())
    }
}

impl Match {
    fn players(&self) -> impl Iterator<Item = &Ref<Player>> {
        self.teams.iter().flatten().filter(|_| !self.field.is_over())
    }

    /// A turn with letters is saved before they leave, so no crash takes a result back.
    fn finish(&mut self, cx: &mut Context<Self>) {
        let [left, right] = self.field.pulled;
        for (team, has_won) in self.teams.clone().into_iter().zip([left > right, right > left]) {
            for to in team {
                self.handle(Reward { to, has_won, pause: Duration::ZERO }, cx);
            }
        }
        cx.sessions().iter().for_each(|it| cx.close(it.id, "the match is over"));
        if let Sender::Timer(clock) = cx.sender() {
            cx.cancel(clock);
        }
    }
}

impl Handle<Start> for Match {
    fn handle(&mut self, Start { teams }: Start, cx: &mut Context<Self>) {
        // The match itself tells its players, so that none of them can come before it exists.
        let game = Self::at(cx.key());
        teams.iter().flatten().for_each(|player| cx.tell(player, Found { game: game.clone() }));
        self.teams = teams;
        cx.tick(STEP, Missed::Skip, Step {});
    }
}

impl Handle<Pull> for Match {
    fn handle(&mut self, _: Pull, cx: &mut Context<Self>) {
        self.pulling.extend(cx.client().map(|it| it.subject.clone()));
    }
}

impl Handle<Step> for Match {
    fn handle(&mut self, _: Step, cx: &mut Context<Self>) {
        let Self { teams, pulling, field } = self;
        for (team, pulled) in teams.iter().zip(&mut field.pulled) {
            *pulled += team.iter().filter(|it| pulling.contains(it.key())).count() as u32;
        }
        pulling.clear();
        field.steps += 1 + cx.missed();
        field.missing = teams.iter().flatten().map(|it| it.key().into()).collect();
        for session in cx.sessions().iter().filter(|it| it.presence == Presence::Present) {
            field.missing.remove(&session.client.subject);
        }
        if field.is_over() {
            self.finish(cx);
        }
    }
}

impl Handle<Reward> for Match {
    fn handle(&mut self, reward: Reward, cx: &mut Context<Self>) {
        cx.ask(&reward.to.clone(), Finished { has_won: reward.has_won }, reward);
    }
}

impl HandleAnswer<Finished> for Match {
    type Then = Reward;

    fn handle_answer(&mut self, paid: Result<(), Failure>, reward: Reward, cx: &mut Context<Self>) {
        if paid.is_err() {
            let pause = next_pause(reward.pause);
            cx.after(pause, Reward { pause, ..reward });
            return;
        }
        self.teams.iter_mut().for_each(|team| _ = team.remove(&reward.to));
        if self.teams.iter().all(BTreeSet::is_empty) {
            cx.end();
        }
    }
}

impl HasView for Match {
    type Group = ();
    type View = Field;
    const PERIOD: Duration = STEP;

    fn group(&self, _: SessionId, _: &Client) {}

    fn view(&self, (): &()) -> Field {
        self.field.clone()
    }
}
