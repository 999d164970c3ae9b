# Generated clients

**The problem.** A studio copied each type into TypeScript and C# by hand, and TypeScript took 4.7 times as long to decode a body as `@msgpack/msgpack`.

| question | chosen | rejected, by reasoning alone |
| --- | --- | --- |
| What is generated | Types, and a description of them: data in TypeScript, and lambdas for each field in C#. Reading, writing and patching are written once in each library. | A reader, a writer and a patcher for each type: a fix would need every game to generate again. `new Function` and reflection: a page's security policy and IL2CPP can forbid them. |
| Generic types | One type for each use, since that is what a shape has | Real generics: `Option<T>` has another form if `T` may be nil. |
| 64 bits in TypeScript | Always a `bigint`, now that the type is known | `number \| bigint`, which the untyped calls keep |
| A mirror | It changes in place, and the game asks about its parts: `changes.added(view.units)`. That is typed without generated code. | A new value for each patch copies each changed map whole. A list of paths has no types. |
| A whole view after a crash | It is merged into the mirror, and reported as a patch would be. | "All has changed": each game would need a second way to draw, which only a crash would test. |
| Names | Identifiers are ASCII in Pascal case, which no keyword is. All else is in escaped literals. | A list of keywords, which each version of a language outdates |

## Decoding

The old reader made a `DataView` for each body, called `TextDecoder` for each text, and built each map from a list of pairs. The new one reads bytes by hand, keeps recent keys, and
assigns to an object while the keys can't collide. These three weren't timed apart. `npm run bench` in `clients/typescript` gives the figures. Those here are from a busy machine, as shares of the package's time.

A list of 10,000 numbers was the hard case:

| step | without types | with types |
| --- | --- | --- |
| the first version | 1.04 | 3.1 |
| the commonest numbers in a function small enough to inline, and lists made at their length | 0.70 | 2.1 |
| a class for integers in place of closures | 0.67 | 1.6 |
| a loop of their own for lists of integers | 0.69 | 0.98 |

## What the tests found

Seeded patches showed that TypeScript couldn't skip a column of floats inside a field that its types lacked. They also showed that JavaScript doesn't keep a NaN's sign and payload, so the
test takes all NaNs as one there. It compares the bits for C#.
