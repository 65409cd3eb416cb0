// Installs the libraries outside the checkout, and runs the examples as their manuals print them.
// `clients/test/docs.test.ts` and `scripts/check-release` do the same for the TypeScript client.

import { deepEqual, equal, match } from 'node:assert/strict';
import {
  cpSync,
  existsSync,
  mkdirSync,
  mkdtempSync,
  readdirSync,
  symlinkSync,
  writeFileSync,
} from 'node:fs';
import { homedir } from 'node:os';
import { basename, join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import { fileURLToPath, pathToFileURL } from 'node:url';
import { Cluster, ROOT } from '../test/cluster.ts';
import { output } from '../test/programs.ts';
import { LIBRARIES } from './libraries.ts';

const SOURCES = ['clients/go', 'clients/java', 'clients/python', '.mvn', 'pom.xml'];
const SECRET = 's'.repeat(32);
const OTHER_MODULES = ['server', 'outbox', 'lab'].map((module) => `${module}/pom.xml`);

let cluster: Cluster;
/** Of a repository that holds the libraries as they are in the checkout, committed or not. */
let gitUrl: string;

const only = (wanted: string) => ({ skip: !LIBRARIES.some(({ name }) => name === wanted) });
const newProject = () => mkdtempSync(join(cluster.folder, 'project with space '));

function save(project: string, page: string, name: string): string {
  writeFileSync(join(project, name), cluster.example(page, name));
  return name;
}

before(async () => {
  cluster = await Cluster.start('--regions', 'lisbon,sydney', '--replicas', '1');
  const repository = join(cluster.folder, 'lantern');
  const filter = (path: string) => !['target', '__pycache__'].includes(basename(path));
  for (const path of [...SOURCES, ...OTHER_MODULES]) {
    cpSync(join(ROOT, path), join(repository, path), { recursive: true, filter });
  }
  const settings = ['user.name=test', 'user.email=test@example.com', 'commit.gpgSign=false'];
  for (const words of [['init'], ['add', '.'], ['commit', '-m', 'Libraries']]) {
    await output(repository, 'git', [...settings.flatMap((one) => ['-c', one]), ...words]);
  }
  gitUrl = pathToFileURL(repository).href;
});
after(() => cluster.stop());

describe('python', only('python'), () => {
  const PYTHON = join(ROOT, 'scripts/python');
  /** What it depends on is installed already, so no test needs a registry. */
  const OFFLINE = ['--no-index', '--no-deps', '--no-build-isolation', '--no-cache-dir'];
  const pip = (project: string, verb: string, ...args: string[]) =>
    output(project, PYTHON, ['-m', 'pip', verb, ...OFFLINE, ...args]);

  /** `-E` hides the checkout, so the script finds only the library that is installed beside it. */
  async function install(project: string, source: string) {
    await pip(project, 'install', '--target', '.', source);
    const run = (page: string, name: string) =>
      output(project, PYTHON, ['-E', save(project, page, name)]);
    match(
      await run('../clients/python/README.md', 'hello.py'),
      /^1 \{'card': 7, 'column': 'done'\}/,
    );
    return run;
  }

  test("installs from a wheel, and the guide's examples run and have the right types", async () => {
    const project = newProject();
    await pip(project, 'wheel', join(ROOT, 'clients/python'));
    const run = await install(project, readdirSync(project)[0] as string);
    const guide = (name: string) => run('guides/python.md', name);
    equal(await guide('publish.py'), '1 [2, 3]');
    equal(await guide('subscribe.py'), "1 {'order': 1}\n2 {'order': 2}\n3 {'order': 3}");
    equal(await guide('watch.py'), '59.90');
    process.env.LANTERN_SECRET = SECRET;
    await guide('tokens.py');
    const examples = readdirSync(project).filter((name) => name.endsWith('.py'));
    await output(project, PYTHON, ['-E', '-m', 'mypy', '--strict', ...examples]);
    equal(existsSync(join(project, 'lantern_client/py.typed')), true);
  });

  test('installs from a git URL', async () => {
    await install(newProject(), `git+${gitUrl}#subdirectory=clients/python`);
  });
});

describe('go', only('go'), () => {
  const README = '../clients/go/README.md';
  const DEBIAN = 'github.com/gorilla/websocket=/usr/share/gocode/src/github.com/gorilla/websocket';
  const GO = 'go() { GOWORK=off LANTERN_GOPROXY=$GOPROXY "$0/scripts/go" "$@"; }; GOPROXY=off';

  /** Runs the README's commands in a new module, which takes the WebSocket library from Debian. */
  async function install(commands: string) {
    const project = join(newProject(), 'app');
    mkdirSync(project);
    const shell = (script: string) => output(project, 'bash', ['-ec', `${GO}\n${script}`, ROOT]);
    await shell(`go mod init app && go mod edit -replace ${DEBIAN}`);
    const repository = fileURLToPath(gitUrl);
    await shell(cluster.example(README, commands).replaceAll('/path/to/lantern', repository));
    const run = (page: string, name: string) =>
      shell(`go vet ${save(project, page, name)} && go run ${name}`);
    match(await run(README, 'hello.go'), /^1 \{"card":7,"column":"done"\}/);
    return (name: string) => run('guides/go.md', name);
  }

  test("installs from a module's zip, and the guide's examples run", async () => {
    const guide = await install('from-package.sh');
    equal(await guide('publish.go'), '1\n2\n3');
    equal(await guide('subscribe.go'), '1 {"order":1}\n2 {"order":2}\n3 {"order":3}');
    equal(await guide('watch.go'), '59.90');
    process.env.LANTERN_SECRET = SECRET;
    match(await guide('tokens.go'), /^eyJ/);
  });

  test('installs from a git URL', async () => {
    await install('from-git.sh');
  });
});

describe('java', only('java'), () => {
  const README = '../clients/java/README.md';
  const WITH_JDK = 'source "$0/scripts/jdk.sh" && use_jdk && PATH=$JAVA_HOME/bin:$PATH exec "$@"';
  const run = (project: string, ...words: string[]) =>
    output(project, 'bash', ['-c', WITH_JDK, ROOT, ...words]);
  const example = (project: string, page: string, name: string) =>
    run(project, 'java', '-XX:TieredStopAtLevel=1', '-cp', 'lib/*', save(project, page, name));

  test("runs the README's and the guide's examples from its jar", async () => {
    const [project, lib] = [newProject(), join(ROOT, 'server/target/app/lib')];
    for (const jar of readdirSync(lib).filter((name) =>
      /^(lantern-client|jackson-core)-/.test(name),
    )) {
      cpSync(join(lib, jar), join(project, 'lib', jar));
    }
    match(await example(project, README, 'Hello.java'), /^1 \{"card":7\}/);
    const guide = (name: string) => example(project, 'guides/java.md', name);
    equal(await guide('Publish.java'), '1 2');
    equal(await guide('Subscribe.java'), '1 {"card":8,"column":"done"}\n2 null');
    writeFileSync(join(project, 'jwt.key'), SECRET);
    await guide('Tokens.java');
  });

  test('installs from a git URL, for a Maven project', async () => {
    const project = newProject();
    // Maven gets a repository of its own, which shares the downloads of the user's.
    const [own, users] = [join(project, 'm2'), join(homedir(), '.m2/repository')];
    mkdirSync(own);
    for (const group of existsSync(users) ? readdirSync(users) : []) {
      if (group !== 'lantern') symlinkSync(join(users, group), join(own, group));
    }
    const maven = (folder: string, words: string) =>
      run(folder, 'mvn', '-B', '-q', `-Dmaven.repo.local=${own}`, ...words.split(' '));
    await run(project, 'git', 'clone', gitUrl);
    await maven(join(project, 'lantern'), 'install -pl clients/java -am -DskipTests');
    writeFileSync(
      join(project, 'pom.xml'),
      `<project><modelVersion>4.0.0</modelVersion>
        <groupId>app</groupId><artifactId>app</artifactId><version>1</version>
        <dependencies>${cluster.example(README, 'dependency.xml')}</dependencies>
      </project>`,
    );
    await maven(
      project,
      'org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory=lib',
    );
    const jars = readdirSync(join(project, 'lib')).map((name) => name.replace(/-\d.*/, ''));
    deepEqual(jars.sort(), ['jackson-core', 'jspecify', 'lantern-client']);
    match(await example(project, README, 'Hello.java'), /^1 \{"card":7\}/);
  });
});
