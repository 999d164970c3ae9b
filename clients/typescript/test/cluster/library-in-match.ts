import { config, obey } from "./harness.js";
import { startTalker } from "./library.js";

await obey(await startTalker(config, "room/1"));
process.exit();
