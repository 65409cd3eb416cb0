// Asks promtool what the shipped alert rules make of some series.

import { spawnSync } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { ROOT } from './cluster.ts';

/** Whether one such alert is firing after eight minutes. Each series has a value a minute. */
export function fires(alert: string, input: { series: string; values: string }[]): boolean {
  const scene = {
    interval: '1m',
    input_series: input,
    promql_expr_test: [
      {
        expr: `count(ALERTS{alertname="${alert}",alertstate="firing"})`,
        eval_time: '8m',
        exp_samples: [{ labels: '{}', value: 1 }],
      },
    ],
  };
  const folder = mkdtempSync(join(tmpdir(), 'lantern-alerts-'));
  const file = join(folder, 'scene.json');
  const rules = join(ROOT, 'deploy/prometheus/alerts.yaml');
  writeFileSync(file, JSON.stringify({ rule_files: [rules], tests: [scene] }));
  const { status } = spawnSync('promtool', ['test', 'rules', file], { timeout: 60_000 });
  rmSync(folder, { recursive: true });
  return status === 0;
}
