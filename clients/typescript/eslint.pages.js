// For the pages outside this folder. `make lint-pages` runs it from the root of the checkout.

import { defineConfig } from "eslint/config";
import library from "./eslint.config.js";

export default defineConfig(library, {
  languageOptions: {
    globals: {
      console: "readonly",
      document: "readonly",
      performance: "readonly",
      setTimeout: "readonly",
    },
  },
});
