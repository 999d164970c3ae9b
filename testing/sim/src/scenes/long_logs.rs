//! Logs that have grown far beyond their actors, in an outage of the object store.

use super::stage::{A_ROUND, SAVED, tell_with};
use crate::check::ensure;
use crate::game::Deed;
use crate::world::World;

/// What a recovery has kept of an actor goes to the store if it is over a quarter of this, and shows there.
const TRIM_BYTES: usize = 4 << 10;

#[test]
fn what_a_recovery_keeps_of_a_log_does_not_grow_with_it() {
    for deed in [|turn| Deed::Resize(500 + turn % 2), |_| Deed::Push] as [fn(u32) -> Deed; 2] {
        let story = |world: &mut World| {
            world.place(SAVED, 1)?;
            let (seat, dead) = (world.sit(SAVED)?, world.node_on(1).expect("it runs").to_string());
            world.run_for(A_ROUND)?;
            world.objects.down_until = u64::MAX;
            (0..4000).try_for_each(|turn| world.ask(seat, deed(turn)))?;
            world.run_for(A_ROUND)?;
            (0..400).try_for_each(|turn| world.ask(seat, deed(turn)))?;
            world.power_off(1)?;
            world.objects.down_until = 0;
            world.until_step("opened")?;
            world.ask(seat, Deed::Nothing)?;
            let uploaded = world.objects.stored.iter().filter(|(key, _)| key.contains(&dead));
            let bytes: usize = uploaded.map(|(_, it)| it.len()).sum();
            ensure!(bytes < 8 * TRIM_BYTES, Contained, "the recovery has kept {bytes} bytes");
            Ok(())
        };
        tell_with(|plan| plan.config.log_trim_bytes = TRIM_BYTES as u64, story);
    }
}
