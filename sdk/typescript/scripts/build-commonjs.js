// Writes dist/commonjs from the output of tsc. The dependencies are ES modules only, so they are bundled.
import { cpSync, writeFileSync } from 'node:fs';
import { build } from 'esbuild';

const options = { bundle: true, format: 'cjs', target: 'es2022', logLevel: 'warning' };

cpSync('dist/src', 'dist/commonjs', { recursive: true, filter: (path) => !path.endsWith('.js') });
writeFileSync('dist/commonjs/package.json', '{ "type": "commonjs" }\n');
await build({ ...options, entryPoints: ['dist/src/index.js'], outfile: 'dist/commonjs/index.js' });
await build({
  ...options,
  entryPoints: ['dist/src/node/index.js'],
  outfile: 'dist/commonjs/node/index.js',
  platform: 'node',
  external: ['../index.js'],
});
