import { config, obey } from "./harness.js";
import { startTalker } from "./library.js";

await obey(await startTalker(config));
process.exit();
