#!/usr/bin/env bash
# Prettier and ESLint on all JavaScript, and the type checker on the dashboard's. With --write,
# Prettier reformats instead of checking.
set -euo pipefail
cd "$(dirname "$0")/.."

tools/node-env.sh tools/javascript javascript
export NODE_PATH=$PWD/build/javascript/node_modules
export PATH=$NODE_PATH/.bin:$PWD/build/node/bin:$PATH

git ls-files -z '*.js' '*.css' '*.html' |
  xargs -0 prettier --print-width 100 --log-level warn "${1:---check}"
git ls-files -z '*.js' | xargs -0 eslint --config tools/javascript/eslint.config.js --max-warnings 0
tsc --noEmit --strict --allowJs --checkJs --target es2023 --module es2022 src/web/assets/*.js
