//! A match: a tug of war between two teams, at 20 steps a second.

use std::collections::BTreeSet;
use std::time::Duration;

use decant::{
    Actor, Address, Client, Context, Create, Handle, HasView, Inbox, Message, Missed, Presence,
    Ref, SessionId, Tags, data, message,
};

use crate::player::{Finished, Found, Player};

const STEP: Duration = Duration::from_millis(50);
/// Two minutes.
const STEPS: u64 = 2400;
const WINNING_LEAD: u32 = 100;

#[data]
#[derive(Default)]
pub struct Match {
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

impl Actor for Match {
    const KIND: &str = "match";
    const REAL_TIME: bool = true;
    const PRESENCE: bool = true;
    const CREATE: Create = Create::OnlyBy(&[Start::NAME]);
    const TAGS: &[&str] = &["player"];

    fn tags(&self, tags: &mut Tags) {
        tags.add_all("player", self.teams.iter().flatten().map(Ref::key));
    }

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Start>().internal::<Step>().public::<Pull>().view();
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        let plays = self.teams.iter().flatten().any(|it| it.key() == client.subject);
        plays.then_some(()).ok_or_else(|| "you aren't in this match".into())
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
        let [left, right] = field.pulled;
        if left.abs_diff(right) >= WINNING_LEAD || field.steps >= STEPS {
            // A turn with letters is saved before they leave, so no crash takes a result back.
            for (team, has_won) in teams.iter().zip([left > right, right > left]) {
                team.iter().for_each(|player| cx.tell(player, Finished { has_won }));
            }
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
