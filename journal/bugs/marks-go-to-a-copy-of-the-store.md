# A node on a copy of the store keeps the directory's mark there

**This is open. Found by** the tester of the core, a model; record-1.

**How it shows.** The node says that it has another store, and holds no actors. But it writes its marks under `_directory/` in the copy, and deletes the copy's own. No actor's data is touched, and the other nodes keep the true store's mark.

**The cause.** The marks are kept by the node's admission, which knows nothing of the proof.

**What could mend it.** Nothing was built, for lack of time. The later marks could wait for the proof. The first is raised before the node joins, and so before any proof, since no turn of a run may come before its mark. The first checkpoint would have to wait for that mark instead.

**The test.** The case `cells/marks_in_a_copy.py`.
