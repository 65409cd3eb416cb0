// Fails if a Markdown file under the given folder links to a file or heading that is not there.
import { existsSync, readdirSync, readFileSync } from 'node:fs';
import { dirname, join } from 'node:path';

const root = process.argv[2];
const prose = (file) => readFileSync(file, 'utf8').replace(/^ *```[\s\S]*?^ *```/gm, '');

/** As GitHub makes them, but for the numbers that it gives to a repeated heading. */
function anchors(file) {
  return [...prose(file).matchAll(/^#+ (.*)/gm)].map(([, heading]) =>
    heading
      .toLowerCase()
      .replace(/[^\p{L}\p{N} _-]/gu, '')
      .replaceAll(' ', '-'),
  );
}

for (const page of readdirSync(root, { recursive: true }).filter((name) => name.endsWith('.md'))) {
  const file = join(root, page);
  const text = prose(file).replace(/`[^`\n]*`/g, '');
  for (const [, link] of text.matchAll(/\]\(([^)\s]+)\)/g)) {
    if (/^[a-z]+:/.test(link)) continue;
    const [path, anchor] = link.split('#');
    const target = path ? join(dirname(file), path) : file;
    if (!existsSync(target) || (anchor && !anchors(target).includes(anchor))) {
      console.error(`${page}: dead link to ${link}`);
      process.exitCode = 1;
    }
  }
}
