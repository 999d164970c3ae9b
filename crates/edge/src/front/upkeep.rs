//! Brings the kernel in line with a [`Steering`], and restores whatever goes missing afterwards.

use std::{collections::BTreeMap, io, net::Ipv4Addr};

use decant_core::api::front::{Layout, Steering};

use super::{device_name, ruleset};
use crate::{
    FrontConfig,
    doors::cannot,
    kernel::{
        netlink::Route,
        nftables,
        tunnel::{self, Network},
    },
};

/// The rules that were loaded last.
struct Loaded {
    script: String,
    /// How `nft` listed them then.
    listing: String,
    /// The device that they were loaded for.
    device: u32,
    /// When they were last seen to be whole.
    generation: u32,
}

pub(super) struct Upkeep {
    config: FrontConfig,
    loaded: Option<Loaded>,
    routes: BTreeMap<Network, Route>,
}

impl Upkeep {
    pub(super) fn new(config: FrontConfig) -> Self {
        Self { config, loaded: None, routes: BTreeMap::new() }
    }

    /// Changes what differs from the last steering.
    pub(super) fn apply(&mut self, steering: &Steering) -> io::Result<()> {
        let layout = &self.config.layout;
        let device = tunnel::add_device(&device_name(layout), layout.tunnel_port)
            .map_err(cannot("make the tunnel"))?;
        let script = ruleset::script(&self.config, steering, tunnel::is_set("ip_forward", "1")?);
        if self.loaded.as_ref().is_none_or(|it| it.script != script || it.device != device) {
            let has_tables = self.loaded.take().is_some_and(|it| it.device == device);
            let reset = if has_tables { String::new() } else { ruleset::reset() };
            nftables::run(&(reset + &script))?;
            let (generation, listing) = (nftables::generation()?, ruleset::listing()?);
            self.loaded = Some(Loaded { script, listing, device, generation });
        }
        // The port opens only now that the rules guard it.
        tunnel::set_up(device, self.config.mtu).map_err(cannot("open the tunnel's port"))?;
        // A deleted device took its routes along. Those that are no longer wanted could never be restored.
        self.routes
            .retain(|_, it| !matches!(it, Route::Tunnel { device: old, .. } if *old != device));
        for (to, route) in self.wanted_routes(steering, device) {
            if self.routes.get(&to) != Some(&route) {
                tunnel::set_route(to, route).map_err(cannot("set a route"))?;
                self.routes.insert(to, route);
            }
        }
        Ok(())
    }

    /// Checks every part of the steering, and says whether any was missing.
    pub(super) fn repair(&mut self, steering: &Steering) -> io::Result<bool> {
        let before = self.has_its_rules()?.then(|| self.device());
        if before.is_none() {
            self.loaded = None;
        }
        self.apply(steering)?;
        let mut was_missing = before != Some(self.device());
        was_missing |= self.restore_routing().map_err(cannot("route packets into the tunnel"))?;
        for (&to, &route) in &self.routes {
            was_missing |= tunnel::restore_route(to, route).map_err(cannot("set a route"))?;
        }
        Ok(was_missing)
    }

    fn device(&self) -> u32 {
        self.loaded.as_ref().expect("the rules are loaded").device
    }

    fn has_its_rules(&mut self) -> io::Result<bool> {
        let Some(loaded) = &mut self.loaded else { return Ok(false) };
        let generation = nftables::generation()?;
        Ok(std::mem::replace(&mut loaded.generation, generation) == generation
            || ruleset::listing().is_ok_and(|listing| listing == loaded.listing))
    }

    fn restore_routing(&self) -> io::Result<bool> {
        let layout = &self.config.layout;
        let doors = (layout.network, Layout::PREFIX);
        Ok(match &self.config.outside {
            None => {
                tunnel::route_packets_from(doors)?
                    | tunnel::add_address(self.device(), *layout.echo().ip())?
                    | tunnel::route_packets_to((layout.copy_hop(), 32))?
            }
            Some(outside) => {
                let device = device_name(layout);
                // Replies leave by another interface than the tunnel. And the kernel forwards no
                // packet whose socket it has found early, as it would for this node's own doors.
                let own = layout.is_shared
                    && tunnel::set(&format!("conf/{device}/rp_filter"), "2")?
                        | tunnel::set("tcp_early_demux", "0")?;
                own | tunnel::add_address(self.device(), layout.prober())?
                    | tunnel::route_packets_to(doors)?
                    | tunnel::set(&format!("conf/{}/forwarding", outside.interface), "1")?
                    | tunnel::set(&format!("conf/{device}/forwarding"), "1")?
            }
        })
    }

    fn wanted_routes(&self, steering: &Steering, device: u32) -> Vec<(Network, Route)> {
        let from = self.config.host;
        let route = |to: Option<Ipv4Addr>| {
            to.map_or(Route::Discard, |to| Route::Tunnel { device, from, to })
        };
        // A socket that has no route can't be restored, not even where it was frozen. So while no
        // forwarder takes a node's replies, it sends them to itself, and its guard drops them.
        let exit = steering.exit.or(self.config.outside.is_none().then_some(from));
        let replies = [
            ((self.config.layout.copy_hop(), 32), route(steering.second_exit)),
            ((Ipv4Addr::UNSPECIFIED, 0), route(exit)),
        ];
        let doors = steering.owners.iter().map(|(door, to)| ((*door.0.ip(), 32), route(Some(*to))));
        let echo = steering.echo.map(|to| ((*self.config.layout.echo().ip(), 32), route(Some(to))));
        replies.into_iter().chain(doors).chain(echo).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use decant_core::api::front::Hash;
    use nix::sched::{CloneFlags, unshare};

    use super::*;

    #[test]
    fn a_deleted_tunnel_is_restored_though_it_had_a_route_that_is_no_longer_wanted() {
        if let Err(error) = unshare(CloneFlags::CLONE_NEWNET) {
            return eprintln!("SKIPPED: a tunnel needs root, and a namespace was refused: {error}");
        }
        let layout = Layout {
            address: "10.0.0.100:443".parse().unwrap(),
            network: Ipv4Addr::new(198, 18, 0, 0),
            doors: 4,
            tunnel_port: 7401,
            hash: Hash::Jhash,
            is_shared: false,
        };
        let host = Ipv4Addr::new(10, 0, 0, 1);
        let mut upkeep = Upkeep::new(FrontConfig { layout, host, mtu: 1500, outside: None });
        upkeep.repair(&Steering { echo: Some(host), ..Steering::default() }).unwrap();

        let deleted = Command::new("ip").args(["link", "del", &device_name(&layout)]).status();
        assert!(deleted.unwrap().success());
        assert!(upkeep.repair(&Steering::default()).unwrap());
        assert!(!upkeep.repair(&Steering::default()).unwrap());
    }
}
