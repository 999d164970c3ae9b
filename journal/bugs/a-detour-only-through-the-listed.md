# A node without the directory found no detour after all others had restarted

**How it showed.** Seed 402035645: a player couldn't finish, while one node lacked the directory and five of six disks had failed.

**The cause.** A node draws the third node of a detour from its view. Without the directory that view stays old. Once every node in it had restarted, mail across a cut waited for good.

**The fix** (6dc88a84). The node also draws from those that ping it, and that its view doesn't list.

**The test** is `a_node_without_the_directory_finds_a_detour_after_all_others_have_restarted`, in `sim/src/scenes/cuts.rs`.
