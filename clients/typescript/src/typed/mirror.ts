// A client's copy of an actor's view.

import type { Changes } from "./changes.js";
import type { Codec } from "./codec.js";
import { misfit, Patch } from "./patch.js";

export class Mirror<V> {
  /** There is none before the first whole view, nor after a frame that couldn't be applied. */
  view: V | undefined;

  constructor(private readonly codec: Codec) {}

  /** Applies the body of a `view` frame, or throws. */
  apply(whole: boolean, body: Uint8Array): Changes {
    const [old, patch] = [this.view, new Patch(body)];
    if (!whole && old === undefined) throw misfit();
    this.view = undefined;
    patch.changes.isFirst = old === undefined;
    const view = whole ? patch.replace(this.codec, old) : patch.apply(this.codec, old);
    patch.input.finish();
    this.view = view as V;
    return patch.changes;
  }
}
