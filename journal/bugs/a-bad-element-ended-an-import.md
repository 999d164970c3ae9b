# One bad element of an array ended an import, and dropped good ones before it

**How it showed.** Two testers, both models, imported arrays in which one element had a `NaN`, or lacked a quote. The command exited with 2, and up to a thousand good records before that element were neither taken nor named.

**The cause.** A parser found the elements' ends, and can't go on after a mistake. The command then returned without sending the batch that it had gathered.

**The fix.** The ends are found by brackets, and each element is parsed by itself, as a line is. After a lost quote the next record is the next line that begins in the same column. The batch is sent whatever ends the reading.

**What is left.** If an element lacks a closing bracket, or a quote in an array of one line, nothing tells where it ends. The command then names the lines of the file that it has passed over.
At first it did so only at an array's end. A tester, a model, lost a bracket in `jq`'s output, and got "2 imported, 1 refused" for 100 records. That has `records_that_a_bad_one_takes_with_it_are_named_by_their_lines`.

**The tests.** `a_bad_element_spoils_no_other` and `an_import_of_an_array_takes_all_but_its_bad_elements`.
