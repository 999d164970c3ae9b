// Starts Chromium: the one that `CHROMIUM` names, or the one on the path.

import { execSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";
import { chromium, type Page } from "playwright-core";
import { settings } from "./harness.js";

const key = new X509Certificate(settings.certificate).publicKey.export({
  type: "spki",
  format: "der",
});
export const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
  args: [
    // Trusts the doors' key, and no other that it wouldn't.
    `--ignore-certificate-errors-spki-list=${createHash("sha256").update(key).digest("base64")}`,
    "--disable-gpu",
    "--disable-quic",
    "--no-proxy-server",
  ],
});

const TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css" };

/**
 * Opens a tab on the `index.html` of a folder, in which `files` come first. They are really served
 * from 127.0.0.1, because a browser lets only a local page connect to local addresses.
 */
export async function openTab(folder: URL, files: Record<string, string>): Promise<Page> {
  const server = createServer(async ({ url = "" }, response) => {
    const content = files[url] ?? (await readFile(new URL(`.${url}`, folder)).catch(() => ""));
    response.writeHead(content ? 200 : 404, {
      "content-type": TYPES[extname(url)] ?? "text/javascript",
    });
    response.end(content);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const page = await browser.newPage({ viewport: { width: 1200, height: 800 } });
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/index.html`);
  return page;
}
