import { browser, openTab } from "./chromium.js";
import { obey, settings, type Talker } from "./harness.js";

const page = await openTab(new URL("../../../", import.meta.url), { "/index.html": "<body>" });
const talker = await page.evaluateHandle(
  async ({ module, doors, token }): Promise<Talker> =>
    (await import(module)).startTalker({ doors, token }),
  { ...settings, module: "/dist/test/cluster/library.js" },
);

await obey({
  talk: () => talker.evaluate(({ talk }) => talk()),
  hush: () => talker.evaluate(({ hush }) => hush()),
  report: async () => JSON.parse(await talker.evaluate(({ report }) => JSON.stringify(report()))),
});
await browser.close();
