# An early Ctrl-C spoiled a folder of `--dev --data` for good

**Found by** the tester in the field, a model; field-10.

**How it showed.** One of 150 signals at random times ended the first run while it wrote its keys. Each later run failed with a missing file.

**The cause.** The folder of credentials counted as whole if it existed.

**The fix.** It is written under another name, and then renamed.

**The test.** `the_folder_of_credentials_is_whole_from_the_moment_that_it_exists` reads the folder as soon as it appears.

**What stays.** A folder that an earlier version has spoiled still needs its `credentials` removed by hand.
