//! Players' mirrors of their views, and the judging of those.

use decant_core::api::access::{Rate, SubjectId};
use decant_core::time::Instant;
use decant_data::{codec, patch::view};
use decant_wire::{Channel, Code, Failure};

use super::GENTLE_WAIT;
use crate::agenda::Micros;
use crate::check::{TurnId, Verdict, Violation, ensure};
use crate::game::Stamp;
use crate::sight::{Sight, team_of};
use crate::world::World;

#[derive(Default)]
pub(super) struct Mirror {
    sight: Option<Sight>,
    is_stale: bool,
    /// Since when it is known to lack a turn that the player has had an answer of.
    lags_since: Option<Micros>,
}

impl World {
    fn mirror(&mut self, number: usize, channel: Channel) -> Option<&mut Mirror> {
        self.players.all[number].channels.get_mut(&channel)?.mirror.as_mut()
    }

    /// Has the player watch a channel that it has just joined.
    pub(crate) fn watch_view(&mut self, number: usize, channel: Channel) {
        let player = &mut self.players.all[number];
        player.client.watch(channel);
        player.channels.entry(channel).and_modify(|it| it.mirror = Some(Mirror::default()));
    }

    #[cfg(test)]
    pub(crate) fn is_stale(&mut self, number: usize, channel: Channel) -> bool {
        self.mirror(number, channel).is_some_and(|it| it.is_stale)
    }

    pub(super) fn on_view(
        &mut self,
        number: usize,
        channel: Channel,
        whole: bool,
        body: &[u8],
    ) -> Verdict {
        self.count_against_rate(number, body.len())?;
        let mirror = self.mirror(number, channel);
        ensure!(mirror.is_some(), Views, "p{number} got a view on {channel:?}, unasked");
        let old = mirror.expect("just checked").sight.take();
        let before = old.as_ref().map(|it| TurnId(it.turn));
        let sight = match whole {
            true => codec::load(body).ok(),
            false => old.and_then(|mut it| view::apply(&mut it, body).ok().map(|()| it)),
        };
        let log = &self.players.logs[self.players.all[number].channels[&channel].log];
        ensure!(
            sight.as_ref().is_some_and(Sight::is_intact),
            Views,
            "the mirror of {log} is wrong"
        );
        let sight = sight.expect("just checked");
        let team = team_of(&number.to_string(), &sight.list);
        ensure!(sight.team == team, Views, "{log} was shown the other team's view");
        let turn = TurnId(sight.turn);
        if !self.plan.real_time.has(&log.actor) {
            let goes_on = before.is_none_or(|it| self.history().leads_to(it, turn));
            ensure!(goes_on, Views, "the mirror of {log} went from {before:?} to {turn:?}");
            self.history().see(Stamp::Turn(turn, 0))?;
        }
        let sort = match (whole, before) {
            (false, _) => "patches to views",
            (true, None) => "first views",
            (true, Some(_)) => "later whole views",
        };
        self.totals.count(sort, 1);
        let mirror = self.mirror(number, channel).expect("just checked");
        (mirror.sight, mirror.is_stale) = (Some(sight), false);
        Ok(())
    }

    /// Only views are large enough to overdraw a player's rate. Nothing is promised until that debt is paid.
    fn count_against_rate(&mut self, number: usize, bytes: usize) -> Verdict {
        let rate = Rate::per_second(self.plan.config.access.player.delivered_bytes_per_second);
        let (now, player) = (self.now(), &mut self.players.all[number]);
        let debt = player.viewed.take(SubjectId::of(""), bytes as u64, rate, Instant(now));
        if !debt.is_zero() {
            let mut channels = self.players.all[number].channels.keys();
            channels.try_for_each(|channel| self.check_wait_so_far(number, *channel))?;
            self.players.all[number].over_its_rate_until = now + debt.as_micros() as Micros;
        }
        Ok(())
    }

    /// Only a quarantine or a bar stops this game's views.
    pub(super) fn on_stale(&mut self, number: usize, channel: Channel, why: &Failure) -> Verdict {
        ensure!(why.code == Code::Halted, Views, "p{number}'s view on {channel:?} is stale: {why}");
        self.mirror(number, channel).into_iter().for_each(|it| it.is_stale = true);
        Ok(())
    }

    /// Whether the channel's mirror, if it has one, has come as far as the turn that gave this answer.
    pub(super) fn mirrors(
        &mut self,
        number: usize,
        channel: Channel,
        answer: Stamp,
    ) -> Result<bool, Violation> {
        let (now, in_debt_until) = (self.now(), self.players.all[number].over_its_rate_until);
        let (Some(mirror), Stamp::Turn(turn, _)) = (self.mirror(number, channel), answer) else {
            return Ok(true);
        };
        let (shown, is_stale) = (mirror.sight.as_ref().map(|it| TurnId(it.turn)), mirror.is_stale);
        let lag = now.saturating_sub(in_debt_until.max(*mirror.lags_since.get_or_insert(now)));
        let has_come = is_stale || shown.is_some_and(|it| self.history().leads_to(turn, it));
        let is_in_time = has_come || lag < GENTLE_WAIT || !self.plan.is_prompt(true);
        ensure!(is_in_time, Views, "p{number}'s mirror of {channel:?} lags by {lag} us");
        Ok(has_come)
    }
}
