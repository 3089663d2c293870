const js = require("@eslint/js");
const globals = require("globals");

module.exports = [
  js.configs.recommended,
  { files: ["src/**"], languageOptions: { globals: globals.browser } },
  {
    files: ["tests/**", "tools/**"],
    languageOptions: { sourceType: "commonjs", globals: globals.node },
  },
];
