// What a file from a game's `--write-types` says of its kinds, and the codecs that are made from that.

import type { Protocol } from "../actor.js";
import { decodeBody, encodeBody } from "../body.js";
import { AnswerError } from "../error.js";
import { type Codec, decode, encode, within } from "./codec.js";
import { ListCodec, MapCodec, OptionCodec, SetCodec } from "./collections.js";
import { misfit } from "./patch.js";
import { EnumCodec, Member, StructCodec } from "./records.js";
import { SCALARS } from "./scalars.js";

/** How a Rust type is sent. A number is an index into the game's `types`. */
export type Format =
  | keyof typeof SCALARS
  | number
  | { option: Format }
  | { list: Format }
  | { set: Format }
  | { tuple: Format[] }
  | { map: [key: Format, value: Format] }
  | { struct: [name: string, format: Format, otherwise?: number[]][] }
  | { enum: [name: string, contents?: Format][] };

/** A kind of actor. A message has an `error` if it is answered with a `Result`. */
export interface Kind {
  name: string;
  types: Format[];
  messages: [name: string, body: Format, answer: Format, error?: Format][];
  pushes: [name: string, body: Format][];
  view?: Format;
}

/** An actor with its types, as a generated function such as `actors.room("7")` gives it. */
export interface Ref<P extends Protocol> {
  readonly kind: Kind;
  readonly key: string;
  /** It is never there, and only carries the type. */
  readonly protocol?: P;
}

/** How a channel turns values into bodies, and back. */
export interface Bodies {
  readonly view?: Codec;
  message(name: string, value: unknown): Uint8Array;
  /** Throws an `AnswerError` for Rust's `Err`. */
  answer(name: string, body: Uint8Array): unknown;
  push(name: string, body: Uint8Array): unknown;
}

/** For an actor that is joined by its name alone. */
export const UNTYPED: Bodies = {
  message: (_, value) => encodeBody(value),
  push: (_, body) => decodeBody(body),
  answer(_, body) {
    const answer = decodeBody(body);
    const isErr = answer instanceof Object && "Err" in answer && Object.keys(answer).length === 1;
    if (isErr) throw new AnswerError(answer.Err);
    return answer;
  },
};

const compiled = new WeakMap<Kind, Bodies>();

export function bodiesOf(kind: Kind): Bodies {
  const bodies = compiled.get(kind) ?? new TypedBodies(kind);
  compiled.set(kind, bodies);
  return bodies;
}

class TypedBodies implements Bodies {
  readonly view?: Codec;
  readonly #named: Codec[] = [];
  readonly #messages = new Map<string, { body: Codec; answer: Codec; isResult: boolean }>();
  readonly #pushes = new Map<string, Codec>();

  constructor(private readonly kind: Kind) {
    for (const [name, body, ok, error] of kind.messages) {
      const isResult = error !== undefined;
      const answer = this.#codec(
        isResult
          ? {
              enum: [
                ["Ok", ok],
                ["Err", error],
              ],
            }
          : ok,
      );
      this.#messages.set(name, { body: this.#codec(body), answer, isResult });
    }
    for (const [name, body] of kind.pushes) this.#pushes.set(name, this.#codec(body));
    if (kind.view !== undefined) this.view = this.#codec(kind.view);
  }

  message(name: string, value: unknown): Uint8Array {
    const message = this.#messages.get(name);
    if (!message) throw new TypeError(`the types of a ${this.kind.name} have no message ${name}`);
    return naming(name, () => encode(message.body, value));
  }

  answer(name: string, body: Uint8Array): unknown {
    const { answer, isResult } = this.#messages.get(name)!;
    const value = naming(`the answer to ${name}`, () => decode(answer, body));
    if (!isResult) return value;
    const result = value as { Ok: unknown } | { Err: unknown };
    if ("Err" in result) throw new AnswerError(result.Err);
    return result.Ok;
  }

  /** A push that the types lack is still delivered, as it would be without them. */
  push(name: string, body: Uint8Array): unknown {
    return naming(name, () => decode(this.#pushes.get(name) ?? SCALARS.opaque, body));
  }

  #codec(format: Format): Codec {
    const of = (part: Format) => this.#codec(part);
    if (typeof format === "string") return SCALARS[format];
    if (typeof format === "number") return this.#named[format] ?? this.#define(format);
    if ("option" in format) return new OptionCodec(of(format.option));
    if ("set" in format) return new SetCodec(of(format.set));
    if ("map" in format) return new MapCodec(of(format.map[0]), of(format.map[1]));
    if ("list" in format) return new ListCodec([of(format.list)]);
    if ("tuple" in format) return new ListCodec(format.tuple.map(of), format.tuple.length);
    if ("enum" in format) {
      const contents = (part?: Format) => (part === undefined ? undefined : of(part));
      return new EnumCodec(format.enum.map(([name, part]) => new Member(name, contents(part))));
    }
    return new StructCodec(
      format.struct.map(([name, part, otherwise]) => {
        return new Member(name, of(part), otherwise && Uint8Array.from(otherwise));
      }),
    );
  }

  /** While a type's codec is being made, the parts that contain that type get one that forwards to it. */
  #define(index: number): Codec {
    const named = this.#named;
    named[index] = {
      get isNullable() {
        return codec.isNullable;
      },
      read: (input) => codec.read(input),
      write: (output, value, depth) => codec.write(output, value, depth),
      enter(value, keys, patch) {
        if (!codec.enter) throw misfit();
        codec.enter(value, keys, patch);
      },
      resize(value, step, patch) {
        if (!codec.resize) throw misfit();
        return codec.resize(value, step, patch);
      },
    };
    const codec = this.#codec(this.kind.types[index]!);
    return (named[index] = codec);
  }
}

function naming<T>(name: string, call: () => T): T {
  try {
    return call();
  } catch (error) {
    throw within(name, error);
  }
}
