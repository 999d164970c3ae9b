// Showing the door that this client reads. The door's own ping waits behind whatever a proxy has buffered.

import type { DoorFrame } from "../frames.js";

/** A client that reads much says this often that it is still there. */
export const SIGN_OF_LIFE_MS = 1000;
/** So much holds the door's ping up only for a moment, even on a narrow line. */
const LITTLE_BYTES = 8 << 10;
/** What a frame counts for besides its body. */
const FRAME_BYTES = 32;

/** What has come on the connection, on all channels, since the last frame went out. */
export class SignOfLife {
  #sentAt = 0;
  #bytes = 0;
  isDue = false;

  /** A frame has gone out. */
  give(now: number): void {
    this.#sentAt = now;
    this.#bytes = 0;
    this.isDue = false;
  }

  hear(now: number, frame: DoorFrame): void {
    const body = "body" in frame ? frame.body : frame.type === "failed" ? frame.reason : "";
    this.#bytes += FRAME_BYTES + body.length;
    this.isDue = this.#bytes >= LITTLE_BYTES && now >= this.#sentAt + SIGN_OF_LIFE_MS;
  }
}
