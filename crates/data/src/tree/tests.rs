use std::collections::HashSet;

use fastrand::Rng;

use super::*;

type Numbers = Tree<u32, Box<u32>>;

fn numbers(count: u32) -> Numbers {
    (0..count).map(|it| (it * 4, Box::new(it))).collect()
}

/// Checks what `Node` and `Child` promise, and returns the node's height and rows.
fn check(node: &Node<u32, Box<u32>>, is_root: bool) -> (usize, usize) {
    let (width, most) = node.fill();
    assert!(
        (if is_root { 1 } else { most / 4 }..=most).contains(&width),
        "a node has {width} of {most}"
    );
    let Node::Inner(children) = node else { return (0, width) };
    assert!(width > 1);
    let mut heights = HashSet::new();
    for child in children {
        let (height, len) = check(&child.node, false);
        assert_eq!((child.len, &child.first), (len, child.node.first_key()));
        heights.insert(height);
    }
    assert_eq!(heights.len(), 1);
    (heights.into_iter().sum::<usize>() + 1, rows_under(children))
}

#[test]
fn a_tree_stays_balanced_while_it_grows_and_shrinks() {
    for seed in 0..6 {
        let random = &mut Rng::with_seed(seed);
        let mut tree = Numbers::new();
        for step in 0..30_000 {
            let key = [random.u32(..1 << 20), step, (1 << 20) - step][seed as usize % 3];
            if random.u8(..10) < if step < 10_000 { 9 } else { 2 } {
                _ = tree.search(&key).map(drop).map_err(|at| tree.insert(at, key, Box::new(0)));
            } else {
                tree.remove(
                    [random.usize(..=tree.len), 0, tree.len.saturating_sub(1)][seed as usize / 2],
                );
            }
            if step % 97 == 0 {
                assert_eq!(tree.root.as_ref().map_or(0, |root| check(root, true).1), tree.len);
                assert!(tree.iter().is_sorted_by(|left, right| left.0 < right.0));
            }
        }
        assert!(tree.len < 20);
    }
}

#[test]
fn a_tree_of_any_size_is_loaded_balanced() {
    for count in (1..600).chain(4090..4170) {
        assert_eq!(check(&numbers(count).root.unwrap(), true).1, count as usize);
    }
}

#[test]
fn the_gaps_after_one_write_hold_a_few_leaves_however_large_the_tree_is() {
    let random = &mut Rng::with_seed(1);
    let mut tree = numbers(70_000);
    // It shrinks to nothing, so nodes merge on every level, and the root goes again and again.
    while tree.len > 0 {
        let old = tree.clone();
        let at = random.usize(..tree.len);
        match random.u8(..8) {
            0 => tree.insert(at, 0, Box::new(0)),
            1 => _ = tree.get_mut(at),
            _ => _ = tree.remove(at),
        }
        let mut rows = 0;
        let Ok(()) = tree.try_for_each_gap::<std::convert::Infallible>(&old, |gap| {
            rows += gap.new_rows().count() + gap.old_rows().count();
            assert!((gap.at..=gap.at + gap.new_rows().count()).contains(&at));
            Ok(())
        });
        assert!((1..=40).contains(&rows), "{rows} rows of {}", tree.len);
    }
}

#[test]
fn nodes_that_are_shared_at_other_positions_do_not_make_rows_the_same() {
    for (period, is_same) in [(1, true), (2, false)] {
        // The ends are all zeros, so only the shared middle can tell the two apart.
        let old: Tree<(), u32> = (0..5000)
            .map(|at| ((), if (1000..4000).contains(&at) { at % period } else { 0 }))
            .collect();
        let mut new = old.clone();
        new.remove(0);
        new.insert(new.len, (), 0);
        assert_eq!(new.same_rows(&old, PartialEq::eq), is_same);
    }
}
