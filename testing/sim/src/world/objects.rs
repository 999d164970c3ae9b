//! The object store: slow, away, or unsure whether it did what it was asked.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest, RequestId};
use decant_core::driver::Event;
use decant_core::ids::NodeId;

use super::{Happening, Host, World};
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, ensure};
use crate::plan::pick;

#[derive(Default)]
pub(crate) struct Objects {
    pub(crate) stored: BTreeMap<String, Bytes>,
    /// What the nodes write to prove that they share the store.
    pub(crate) proofs: BTreeMap<String, Bytes>,
    /// Copies of the store, each with the machines that reach it instead.
    copies: Vec<(Vec<Host>, BTreeMap<String, Bytes>)>,
    /// In a story, the machine that was given its copy while it ran, until it begins a new proof.
    pub(crate) remounted: Option<Host>,
    /// Those that nothing tells so. They may use the copy, and must lose nothing by that.
    pub(crate) swapped: Vec<Host>,
    /// The objects whose reads fail, and those that can't be deleted.
    pub(crate) unreadable: BTreeSet<String>,
    pub(crate) undeletable: BTreeSet<String>,
    /// In a story, those that listings don't show yet.
    pub(crate) unlisted: BTreeSet<String>,
    /// The objects that are damaged or missing, as they were. The fault may be only in the reads, so a write replaces these too.
    pub(crate) damaged: BTreeMap<String, Bytes>,
    pub(crate) was_damaged: bool,
    /// The lengths that objects were cut to.
    cuts: BTreeSet<(String, usize)>,
    /// Puts and deletes that land only when the cluster has long forgotten them.
    pub(crate) limbo: Vec<ObjectRequest>,
    pub(crate) last_put: Micros,
    pub(crate) down_until: Micros,
    pub(crate) slow_until: Micros,
    /// Until when requests fail now and then, and are applied all the same, or late.
    pub(crate) flaky_until: Micros,
    /// In a story, whether every read fails, and how long one takes at least.
    pub(crate) fails_gets: bool,
    pub(crate) gets_take: Micros,
    /// In a story, how long a write takes at least.
    pub(crate) puts_take: Micros,
    pub(crate) last_lister: Option<NodeId>,
    /// How many requests of proofs it has served.
    pub(crate) served_for_proofs: u64,
}

/// Whether this is the key of either copy of an index, rather than of a pack of images.
pub(crate) fn is_index(key: &str) -> bool {
    key.trim_end_matches("-copy").ends_with("-0")
}

/// Whether this is the key of a pack of images, and neither of an index nor of the mark that one has a successor.
pub(crate) fn is_pack(key: &str) -> bool {
    !is_index(key) && !key.ends_with(&format!("-{}", u32::MAX))
}

/// Whether two writes of an object differ only where one has zeros. A late copy of either may land last.
/// An object that a fault has cut short is blanked at that length, and its end then counts as zeros.
fn is_blanked(old: &[u8], new: &[u8], was_cut_to: impl Fn(usize) -> bool) -> bool {
    (old.len() == new.len() || was_cut_to(old.len().min(new.len())))
        && old.iter().zip(new).all(|(old, new)| old == new || *old.min(new) == 0)
}

fn is_of_proof(request: &ObjectRequest) -> bool {
    match request {
        ObjectRequest::Put { key, .. }
        | ObjectRequest::Get { key, .. }
        | ObjectRequest::List { prefix: key } => key.starts_with("proofs/"),
        ObjectRequest::Delete { keys } => keys.iter().all(|key| key.starts_with("proofs/")),
    }
}

impl Objects {
    /// From now on the machine reaches a copy of the store as it is.
    pub(crate) fn copy_for(&mut self, host: Host) {
        self.share_copy(&[host], self.copy());
    }

    pub(crate) fn copy(&self) -> BTreeMap<String, Bytes> {
        self.stored.clone().into_iter().chain(self.proofs.clone()).collect()
    }

    pub(crate) fn share_copy(&mut self, hosts: &[Host], copy: BTreeMap<String, Bytes>) {
        self.copies.push((hosts.into(), copy));
    }

    /// The keys of the checkpoints' objects in the last copy.
    #[cfg(test)]
    pub(crate) fn keys_in_copy(&self) -> BTreeSet<String> {
        let keys = self.copies.last().into_iter().flat_map(|(_, copy)| copy.keys());
        keys.filter(|key| !key.starts_with("proofs/")).cloned().collect()
    }

    /// The last copy is the only store from now on.
    #[cfg(test)]
    pub(crate) fn lose_the_original(&mut self) {
        let copy = std::mem::take(&mut self.copies).pop().into_iter().flat_map(|(_, copy)| copy);
        (self.proofs, self.stored) = copy.partition(|(key, _)| key.starts_with("proofs/"));
    }

    pub(crate) fn has_copy(&self) -> bool {
        !self.copies.is_empty()
    }

    /// Ends every fault. The operator restores the damaged objects from a copy.
    pub(crate) fn heal(&mut self) {
        (self.down_until, self.slow_until, self.flaky_until) = (0, 0, 0);
        (self.fails_gets, self.gets_take, self.puts_take) = (false, 0, 0);
        self.stored.append(&mut self.damaged);
        self.unlisted.clear();
        (self.copies, self.swapped, self.unreadable, self.undeletable) = Default::default();
    }

    pub(crate) fn empty_limbo(&mut self) {
        std::mem::take(&mut self.limbo).into_iter().for_each(|request| _ = self.serve(request));
    }

    /// Changes a byte of an object, cuts it short, or removes it.
    pub(crate) fn damage(&mut self, key: &str, random: &mut fastrand::Rng) {
        let Some(object) = self.stored.remove(key) else { return };
        let (mut bytes, at) = (object.to_vec(), random.usize(..object.len().max(1)));
        self.damaged.entry(key.into()).or_insert(object);
        self.was_damaged = true;
        match random.u8(..3) {
            0 => return,
            1 => {
                bytes.truncate(at);
                self.cuts.insert((key.into(), at));
            }
            _ => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
        }
        self.stored.insert(key.into(), bytes.into());
    }

    fn serve(&mut self, mut request: ObjectRequest) -> Result<ObjectReply, ObjectError> {
        let denied = Err(ObjectError::Unavailable("access is denied".into()));
        self.served_for_proofs += u64::from(is_of_proof(&request));
        let objects = if is_of_proof(&request) { &mut self.proofs } else { &mut self.stored };
        match &mut request {
            ObjectRequest::Get { key, .. } if self.unreadable.contains(key) => denied,
            ObjectRequest::Delete { keys }
                if keys.iter().any(|it| self.undeletable.contains(it)) =>
            {
                keys.retain(|key| !self.undeletable.contains(key));
                serve(objects, request).and(denied)
            }
            _ => serve(objects, request).map(|mut reply| {
                if let ObjectReply::Listed(all) = &mut reply {
                    all.retain(|(key, _)| !self.unlisted.contains(key));
                }
                reply
            }),
        }
    }
}

fn serve(
    objects: &mut BTreeMap<String, Bytes>,
    request: ObjectRequest,
) -> Result<ObjectReply, ObjectError> {
    Ok(match request {
        ObjectRequest::Put { key, parts } => {
            objects.insert(key, parts.concat().into());
            ObjectReply::Stored
        }
        ObjectRequest::Get { key, range } => {
            let object = objects.get(&key).ok_or(ObjectError::Missing)?;
            let within = |offset: u64| object.len().min(offset as usize);
            let range = range.unwrap_or(0..u64::MAX);
            ObjectReply::Data(object.slice(within(range.start)..within(range.end)))
        }
        ObjectRequest::List { prefix } => {
            let listed = objects.iter().filter(|(key, _)| key.starts_with(&prefix));
            ObjectReply::Listed(listed.map(|(key, it)| (key.clone(), it.len() as u64)).collect())
        }
        ObjectRequest::Delete { keys } => {
            keys.iter().for_each(|key| _ = objects.remove(key));
            ObjectReply::Deleted
        }
    })
}

impl World {
    /// Whether the store shows that. A node begins its second index only after its first counts.
    pub(crate) fn has_finished_a_checkpoint(&self, host: Host) -> bool {
        let Some(node) = self.node_on(host) else { return false };
        let is_its_index =
            |key: &&String| key.ends_with("-0") && key.contains(&format!("/{node}-"));
        self.objects.stored.keys().filter(is_its_index).count() > 1
    }

    pub(super) fn request(
        &mut self,
        node: NodeId,
        id: RequestId,
        request: ObjectRequest,
    ) -> Verdict {
        let host = self.hosts[&node];
        let Some((_, copy)) = self.objects.copies.iter_mut().rfind(|it| it.0.contains(&host))
        else {
            self.request_of_store(node, id, request);
            return Ok(());
        };
        if self.objects.remounted == Some(host) {
            self.objects.remounted.take_if(|_| is_of_proof(&request));
            self.post(host, Event::Object(id, Err(ObjectError::Replaced)));
            return Ok(());
        }
        // A proof also looks for a verifier's last write, and the node's own. No other read is of a single byte.
        let is_look = match &request {
            ObjectRequest::Get { range, .. } => *range == Some(0..1),
            ObjectRequest::List { prefix } => is_index(prefix),
            _ => false,
        };
        let is_swapped = self.objects.swapped.contains(&host);
        ensure!(
            is_of_proof(&request) || is_look || is_swapped,
            Garbage,
            "n{host} uses a copy of the store"
        );
        self.totals.count("proofs on a copy of the store", 1);
        let (reply, delay) = (serve(copy, request), self.store_delay());
        self.linger(delay, Happening::Post(node, Event::Object(id, reply)));
        Ok(())
    }

    fn request_of_store(&mut self, node: NodeId, id: RequestId, request: ObjectRequest) {
        let Objects { down_until, flaky_until, fails_gets, gets_take, .. } = self.objects;
        let is_get = matches!(request, ObjectRequest::Get { .. });
        let least = match request {
            ObjectRequest::Get { .. } => gets_take + self.machines[self.hosts[&node]].gets_take,
            ObjectRequest::Put { .. } => self.objects.puts_take,
            _ => 0,
        };
        let delay = self.store_delay() + least;
        let machine = &self.machines[self.hosts[&node]];
        let Objects { stored, proofs, .. } = &self.objects;
        let has_bytes = matches!(&request, ObjectRequest::Get { key, .. } if stored.contains_key(key) || proofs.contains_key(key));
        let is_down = down_until.max(machine.no_store_until) > self.now()
            || machine.handicap.lacks_store
            || (machine.handicap.loses_large_uploads
                && matches!(&request, ObjectRequest::Put { parts, .. } if parts.concat().len() > 1400))
            || machine.handicap.upload_limit.is_some_and(|most| {
                matches!(&request, ObjectRequest::Put { parts, .. } if parts.concat().len() > most)
            })
            || (has_bytes && machine.finds_only_the_missing)
            || (is_get && (fails_gets || machine.no_gets_until > self.now()));
        if !is_down && (flaky_until <= self.now() || self.rng.bool()) {
            return self.linger(delay, Happening::Request(Some((node, id)), request));
        }
        self.totals.count("failed requests to the store", 1);
        match self.rng.u8(..4) {
            _ if is_down => {}
            0 => self.objects.limbo.push(request),
            1 => {}
            _ => {
                let late = self.rng.u64(..6 * SECOND) >> self.rng.u8(..8);
                self.linger(late, Happening::Request(None, request));
            }
        }
        let timeout = pick(&mut self.rng, &[delay, delay, SECOND, 6 * SECOND]);
        let failure = Err(ObjectError::Unavailable("it gave no answer".into()));
        self.linger(timeout, Happening::Post(node, Event::Object(id, failure)));
    }

    fn store_delay(&mut self) -> Micros {
        let longest = pick(&mut self.rng, &[1, 10, 10, 50]) * MILLISECOND;
        self.rng.u64(..longest + self.objects.slow_until.saturating_sub(self.now()))
    }

    /// A request is served even if its node has died since, or has been told that it failed.
    pub(super) fn serve_request(
        &mut self,
        asker: Option<(NodeId, RequestId)>,
        request: ObjectRequest,
    ) -> Verdict {
        match &request {
            _ if is_of_proof(&request) => {}
            ObjectRequest::Put { key, parts } => {
                let (new, objects) = (parts.concat(), &self.objects);
                let was_cut_to = |len| objects.cuts.contains(&(key.clone(), len));
                let fits = |old: &Bytes| is_blanked(old, &new, was_cut_to);
                let is_sound =
                    objects.damaged.get(key).or(objects.stored.get(key)).is_none_or(fits);
                ensure!(is_sound, Contract, "the object {key} was written twice, differently");
                let is_changed = objects.stored.get(key).is_some_and(|old| *old != new);
                self.objects.damaged.entry(key.clone()).and_modify(|sound| *sound = new.into());
                self.totals.count("objects blanked", is_changed.into());
                self.objects.last_put = self.now();
                self.totals.count("objects put", 1);
            }
            ObjectRequest::Delete { keys } => {
                self.note(|| format!("store: deletes {keys:?}"));
                self.totals.count("objects deleted", keys.len() as u64);
            }
            ObjectRequest::List { prefix } if prefix.ends_with('/') => {
                self.objects.last_lister = asker.map(|(node, _)| node)
            }
            ObjectRequest::List { .. } | ObjectRequest::Get { .. } => {}
        }
        let reply = self.objects.serve(request);
        if let Some((node, id)) = asker {
            let delay = self.store_delay() / 8;
            self.linger(delay, Happening::Post(node, Event::Object(id, reply)));
        }
        Ok(())
    }
}
