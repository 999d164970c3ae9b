// The codecs of structs and enums.

import { encodeBody, type Writer } from "../body.js";
import { Reader } from "../reader.js";
import { type Codec, within, wrongType } from "./codec.js";
import { misfit, type Patch } from "./patch.js";

type Fields = Record<string, unknown>;

/** A field, or a variant. */
export class Member<C = Codec> {
  /** Its name as MessagePack, which is compared without being decoded. */
  readonly key: Uint8Array;

  /** A field that a body may lack has the MessagePack of what it is `otherwise`. */
  constructor(
    readonly name: string,
    readonly codec: C,
    readonly otherwise?: Uint8Array,
  ) {
    this.key = encodeBody(name);
  }
}

/** Reads a name, and returns its member if there is one. */
function find<C>(members: Member<C>[], input: Reader): Member<C> | undefined {
  for (const member of members) if (input.take(member.key)) return member;
  return void input.skip();
}

function enterMember(value: Fields, name: string, codec: Codec, patch: Patch): void {
  const before = patch.changes.count;
  value[name] = patch.apply(codec, value[name]);
  if (patch.changes.count > before) patch.changes.touch(value);
}

export class StructCodec implements Codec<Fields> {
  /** In a copy of this each field exists, so an assignment to `__proto__` is like any other. */
  private readonly blank: Fields;

  constructor(private readonly fields: Member[]) {
    this.blank = Object.fromEntries(fields.map(({ name }) => [name, undefined]));
  }

  read(input: Reader): Fields {
    const { fields } = this;
    const value = { ...this.blank };
    const count = input.mapLength();
    let inOrder = 0;
    for (let index = 0; index < count; index++) {
      let field = fields[index];
      if (field && input.take(field.key)) inOrder++;
      else field = find(fields, input);
      try {
        if (field) value[field.name] = field.codec.read(input);
        else input.skipField();
      } catch (error) {
        throw within(field?.name ?? "an unknown field", error);
      }
    }
    if (inOrder < fields.length) this.#complete(value, input);
    input.made?.add(value);
    return value;
  }

  write(output: Writer, value: unknown, depth: number): void {
    if (typeof value !== "object" || value === null) throw wrongType("an object", value);
    output.startMap(this.fields.length, depth + 1);
    for (const { name, codec } of this.fields) {
      output.value(name, depth);
      try {
        codec.write(output, (value as Fields)[name], depth + 1);
      } catch (error) {
        throw within(name, error);
      }
    }
  }

  enter(value: Fields, keys: Reader, patch: Patch): void {
    const field = find(this.fields, keys);
    if (field) enterMember(value, field.name, field.codec, patch);
    else patch.skip();
  }

  /** An older game doesn't send the fields that were added since. */
  #complete(value: Fields, { made }: Reader): void {
    for (const { name, codec, otherwise } of this.fields) {
      if (value[name] !== undefined) continue;
      if (!otherwise) throw new RangeError(`the field ${name} is missing`);
      value[name] = codec.read(Object.assign(new Reader(otherwise), { made }));
    }
  }
}

/** A variant is its name, or if it has contents an object with that one key. */
export class EnumCodec implements Codec {
  readonly isPrimitive: boolean;

  constructor(private readonly variants: Member<Codec | undefined>[]) {
    this.isPrimitive = variants.every(({ codec }) => !codec);
  }

  read(input: Reader): unknown {
    const hasContents = input.isAtMap();
    if (hasContents && input.mapLength() !== 1) throw new RangeError("a variant was expected");
    const variant = find(this.variants, input);
    if (!variant || hasContents !== Boolean(variant.codec)) {
      throw new RangeError("the game has sent a variant that these types lack");
    }
    if (!variant.codec) return variant.name;
    const value = { [variant.name]: variant.codec.read(input) };
    input.made?.add(value);
    return value;
  }

  write(output: Writer, value: unknown, depth: number): void {
    const hasContents = typeof value === "object" && value !== null;
    const names: unknown[] = hasContents ? Object.keys(value) : [value];
    const variant = this.variants.find(({ name }) => name === names[0]);
    if (!variant || names.length > 1 || hasContents !== Boolean(variant.codec)) {
      throw wrongType(`one of ${this.variants.map(({ name }) => name).join(", ")}`, value);
    }
    if (hasContents) output.startMap(1, depth + 1);
    output.value(variant.name, depth);
    variant.codec?.write(output, (value as Fields)[variant.name], depth + 1);
  }

  enter(value: unknown, keys: Reader, patch: Patch): void {
    const variant = find(this.variants, keys);
    if (!variant?.codec || typeof value !== "object" || !Object.hasOwn(value!, variant.name)) {
      throw misfit();
    }
    enterMember(value as Fields, variant.name, variant.codec, patch);
  }
}
