# Passing on a deep `Opaque` ended a C# client's session

**Found by** the tester of the clients, a model; clients-7.

**How it showed.** A client put another player's value of 63 levels into a list in a message. The door ended its session with `too_large`.

**The cause.** The packer counts levels as it writes, and copied a finished body without counting.

**The fix.** It measures such a body where it goes in, so the call throws, and a generated type names the field.

**The test.** `TheLevelsOfABodyCountWhereItIsPassedOn`.

**What it costs.** One pass over each body that is put into another.
