export type { Actor, Listeners, Protocol, Push, SendOptions } from "./actor.js";
export { Some } from "./body.js";
export { Client, type Config, type Status } from "./client.js";
export type { Socket } from "./driver.js";
export { AnswerError, DecantError } from "./error.js";
export type { Code } from "./frames.js";
export type { Timing } from "./session/api.js";
export type { Changes } from "./typed/changes.js";
export type { Format, Kind, Ref } from "./typed/kind.js";
