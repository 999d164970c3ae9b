//! The forwarders of a random run: what goes wrong with them, and the operator who keeps two running.

use decant_core::api::front::{Hash, Layout};

use crate::agenda::Micros;
use crate::check::Verdict;
use crate::world::World;

const FORWARDERS: usize = 2;

/// Each has an address of its own, and those must not run out.
const MOST_FORWARDERS: usize = 40;

pub(crate) fn layout(doors: u16) -> Layout {
    let (address, network) =
        ("203.0.113.1:443".parse().expect("it is one"), [198, 18, 0, 0].into());
    Layout { address, network, doors, tunnel_port: 7401, hash: Hash::Jhash, is_shared: false }
}

impl World {
    /// The forwarders that run, and were not told to stop.
    fn staying_forwarders(&self) -> Vec<usize> {
        let machines = self.front.machines.iter().enumerate();
        machines.filter(|(_, it)| it.process.is_some() && !it.was_told).map(|it| it.0).collect()
    }

    pub(crate) fn tell_to_leave(&mut self, forwarder: usize) {
        let machine = &mut self.front.machines[forwarder];
        machine.process.as_mut().expect("it runs").leave();
        machine.was_told = true;
    }

    fn start_missing_forwarders(&mut self) {
        if let Some(layout) = self.plan.config.front {
            (self.staying_forwarders().len()..FORWARDERS)
                .for_each(|_| _ = self.add_forwarder(layout));
        }
    }

    /// If nothing in the plan excuses it, no door may be out of reach from here on.
    pub(crate) fn open_front(&mut self) -> Verdict {
        self.start_front();
        self.start_missing_forwarders();
        if self.plan.config.front.is_some() && !self.plan.early {
            self.mend_front()?;
            self.front.must_be_whole = self.plan.is_gentle();
        }
        Ok(())
    }

    fn pick_forwarder(&mut self) -> Option<usize> {
        self.start_missing_forwarders();
        let staying = self.staying_forwarders();
        self.rng.choice(staying).filter(|_| self.front.machines.len() < MOST_FORWARDERS)
    }

    /// The new one starts before, or only at the next fault of a forwarder.
    pub(crate) fn replace_forwarder(&mut self, span: Micros) {
        let Some(forwarder) = self.pick_forwarder() else { return };
        self.front.cloud_lag = span / 4;
        self.tell_to_leave(forwarder);
        if self.rng.bool() {
            self.start_missing_forwarders();
        }
    }

    pub(crate) fn harm_forwarder(&mut self, until: Micros) {
        let Some(forwarder) = self.pick_forwarder() else { return };
        let machine = &mut self.front.machines[forwarder];
        match self.rng.u8(..7) {
            0 => machine.process = None,
            1 => machine.paused_until = until,
            2 => machine.no_links_until = until,
            3 => machine.no_directory_until = until,
            4 => machine.no_tunnel_until = until,
            5 => _ = machine.cuts.insert(self.rng.usize(..self.machines.len()), until),
            _ => machine.slow_kernel_until = until,
        }
    }

    /// Waits until every door is in reach, and every forwarder that was told to stop has gone.
    pub(crate) fn mend_front(&mut self) -> Verdict {
        if self.plan.config.front.is_none() {
            return Ok(());
        }
        self.wait_until("the front isn't whole", |world| {
            world.start_missing_forwarders();
            let mut told = world.front.machines.iter().filter(|it| it.was_told);
            let waits = told.find_map(|it| Some(format!("{:?}", it.process.as_ref()?.obstacle())));
            Ok(world.door_out_of_reach().map(|door| format!("{door:?} is out of reach")).or(waits))
        })
    }
}
