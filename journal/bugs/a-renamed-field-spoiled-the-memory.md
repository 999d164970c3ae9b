# The directory that 7d97cce5 had saved counted as damaged

**How it showed.** A tester, a model, upgraded nodes that had seen an outage of etcd. Each called its `directory-memory.json` damaged. With etcd lost, `decant directory recover` then found no node that remembered the keys.

**The cause.** 5f2480ce renamed a field of that JSON. No stored example had the file, since a node writes it only in an outage.

**The fix.** The old name is read too. A comparison of the fields of all JSON that nodes store, in b810d9e1, 9b4b1d2f, 7d97cce5, 46763adc and 1c7ef61c, found no other that was renamed.

**The test.** `the_memory_of_every_release_is_read_whole`, with files that those releases' nodes wrote. The fix costs nothing.
