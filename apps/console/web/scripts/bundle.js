// Writes the bundle to the Java module's resources, where it is committed so that Maven needs no
// Node.js. With --check, it writes nothing and fails if the committed files differ.
import { readFileSync, writeFileSync } from 'node:fs';
import { basename, join } from 'node:path';
import process from 'node:process';
import { build } from 'esbuild';

const { outputFiles } = await build({
  absWorkingDir: join(import.meta.dirname, '..'),
  entryPoints: ['index.html', 'icon.svg', 'console.css']
    .map((name) => ({ in: `static/${name}`, out: name.split('.')[0] }))
    .concat({ in: 'src/main.tsx', out: 'console' }),
  outdir: '../src/main/resources/io/nereid/console/bundle',
  loader: { '.html': 'copy', '.svg': 'copy' },
  bundle: true,
  minify: true,
  target: 'es2022',
  write: false,
});

for (const { path, contents } of outputFiles) {
  if (!process.argv.includes('--check')) {
    writeFileSync(path, contents);
  } else if (!readFileSync(path).equals(contents)) {
    process.stderr.write(
      `${basename(path)} differs from its sources; run 'npm run build' in apps/console/web and commit it\n`,
    );
    process.exitCode = 1;
  }
}
