import { defineConfig } from "eslint/config";
import js from "@eslint/js";
import ts from "typescript-eslint";

export default defineConfig(js.configs.recommended, ts.configs.recommended, {
  // These hold bodies and frames of any type.
  files: ["src/{actor,client}.ts", "test/{client,conformance}.test.ts"],
  rules: { "@typescript-eslint/no-explicit-any": "off" },
});
