//! A line for each payer. The lines take turns, so whoever asks for much waits only for itself.

use std::collections::{BTreeMap, VecDeque};

use crate::api::tuning::tags::STANDING_LINE;
use crate::time::Instant;

pub(crate) struct FairLines<K, T> {
    /// What waits and since when, the oldest first. No line is empty.
    lines: BTreeMap<K, VecDeque<(Instant, T)>>,
    turns: VecDeque<K>,
    len: usize,
}

impl<K, T> Default for FairLines<K, T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), turns: VecDeque::new(), len: 0 }
    }
}

impl<K: Copy + Ord, T> FairLines<K, T> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn push(&mut self, payer: K, now: Instant, item: T) {
        let line = self.lines.entry(payer).or_default();
        self.turns.extend(line.is_empty().then_some(payer));
        line.push_back((now, item));
        self.len += 1;
    }

    /// Takes out all for which `take_room` finds room. A line that has stood for long serves its newest first.
    /// Otherwise each would wait until it is almost too late, even after the load has ended.
    pub(crate) fn serve(
        &mut self,
        now: Instant,
        mut take_room: impl FnMut(K, &T) -> bool,
    ) -> Vec<(K, Instant, T)> {
        let (mut turns, mut served) = (std::mem::take(&mut self.turns), Vec::new());
        while let Some(payer) = turns.pop_front() {
            let line = self.lines.get_mut(&payer).expect("only a line has a turn");
            let next = if now.since(line[0].0) < STANDING_LINE { 0 } else { line.len() - 1 };
            if !take_room(payer, &line[next].1) {
                self.turns.push_back(payer);
                continue;
            }
            served.extend(line.remove(next).map(|(since, item)| (payer, since, item)));
            match line.is_empty() {
                true => _ = self.lines.remove(&payer),
                false => turns.push_back(payer),
            }
        }
        self.len -= served.len();
        served
    }

    /// Takes out all that `is_late`, given since when it waits.
    pub(crate) fn take_late(
        &mut self,
        is_late: impl Fn(Instant, &T) -> bool,
    ) -> Vec<(K, Instant, T)> {
        let mut late = Vec::new();
        for (payer, line) in &mut self.lines {
            if line.iter().any(|(since, item)| is_late(*since, item)) {
                let (over, kept): (VecDeque<_>, _) =
                    line.drain(..).partition(|(since, item)| is_late(*since, item));
                late.extend(over.into_iter().map(|(since, item)| (*payer, since, item)));
                *line = kept;
            }
        }
        self.note_taken(late.len());
        late
    }

    /// Takes out the oldest of the longest line.
    pub(crate) fn shed(&mut self) -> Option<T> {
        let (_, item) = self.lines.values_mut().max_by_key(|line| line.len())?.pop_front()?;
        self.note_taken(1);
        Some(item)
    }

    fn note_taken(&mut self, count: usize) {
        self.len -= count;
        if self.lines.extract_if(.., |_, line| line.is_empty()).count() > 0 {
            self.turns.retain(|payer| self.lines.contains_key(payer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serve(lines: &mut FairLines<char, u64>, now: Instant, mut room: i32) -> Vec<u64> {
        let served = lines.serve(now, |_, _| {
            room -= 1;
            room >= 0
        });
        served.into_iter().map(|(.., item)| item).collect()
    }

    #[test]
    fn a_long_line_holds_up_only_itself_and_is_the_one_to_lose() {
        let (lines, now) = (&mut FairLines::default(), Instant(100));
        (0..10).for_each(|it| lines.push('a', Instant(it), it));
        lines.push('b', now, 100);
        assert_eq!(lines.shed(), Some(0));
        assert_eq!([serve(lines, now, 1), serve(lines, now, 2)], [vec![1], vec![100, 2]]);
        assert_eq!(serve(lines, now + STANDING_LINE, 2), [9, 8]);
        assert_eq!(lines.take_late(|since, _| since < Instant(5)).len(), 2);
        assert_eq!((serve(lines, now, 10), lines.len()), (vec![5, 6, 7], 0));
    }
}
