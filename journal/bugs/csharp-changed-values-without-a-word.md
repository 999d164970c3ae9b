# C# changed some values without a word

**How it showed.** A tester of the clients read that `Tell("move", (x: 3, y: 4))` sends the keys `item1` and `item2`, so that a struct with `#[serde(default)]` gets zeros. A search
of the packer and the mapper found more, and a test showed each.

| what the game did | what happened | now |
| --- | --- | --- |
| sent a tuple | its keys were `item1` and `item2` | refused |
| sent `null` as the body | it arrived as `{}`, which an `Option` of a struct with defaults takes for `Some` | it is nil, as in TypeScript |
| sent an `int[,]` | it arrived as one flat list | refused |
| read an id as a `double`, or 16,777,217 as a `float` | it was rounded | refused |
| read 1e300 as a `float` | it was infinite | refused |
| read a map whose keys have more fields than its own type | entries overwrote each other | refused |
| read bytes as an `sbyte[]` | 200 was -56 | refused |
| read `{}` as a `decimal` or a `DateTime` | it was zero | refused |

**The cause.** Each left a conversion to the runtime, which doesn't say what it loses. And `null` stood for a body that was left out.

**The fix** is in the table. A tuple could have gone as a list, but a struct would take that by position, and `(y: 4, x: 3)` would arrive swapped. `Tell` and `Ask` have overloads without a body.

**What is no wrong value.** The tester also read that a `u128` or an `i128` reaches clients as 16 bytes. So it does, and exactly: C# refuses to read them as a number, and the node refuses a number that JSON
has rounded. Writing the small ones as integers would give one field two types, and let JavaScript round it. The documents now give the form, and C#'s error says what to do.

**What stays.** The node reads a body of nil as `{}` if its type has no nil, on purpose, so `null` still gives a plain struct its defaults. The first test of `null` expected a refusal there, and failed.
A fraction loses its last digits in a `float`. Half of a surrogate pair becomes U+FFFD, as in TypeScript, since a chat line that was cut shouldn't throw. In TypeScript `-0` goes as 0, since an integer field
would refuse the float. Its keys that differ only in type were [mended later](libraries-merged-elements-and-keys.md).

**The tests** are those from `AValueTupleIsRefused` to `AnIntegerOf128BitsIsOnlyReadAsItsBytes` in `BodyTests.cs`, `ABodyOfNullIsNotAnEmptyMap` in `Calls.cs`, and `an_integer_of_128_bits_is_exact_or_refused`.

**What it costs.** A game that reads large integers as floats must read them as integers.
