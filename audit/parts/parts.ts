import type { Settings } from '../record.ts';
import type { Stage } from '../stage.ts';
import type { Blueprint } from '../world/blueprint.ts';
import { LARGE_REGION, playColumns } from './columns.ts';
import { playCrowd } from './crowd.ts';
import { playExpiry } from './expiry.ts';
import { playFaults } from './faults.ts';
import { playGateways } from './gateways.ts';
import { playIdle } from './idle.ts';
import { playLinks } from './links.ts';
import { playPeople } from './people.ts';
import { playPressure } from './pressure.ts';
import { playRepair } from './repair.ts';
import { playRestore, RESTORED_HOME } from './restore.ts';
import { playSpill } from './spill.ts';
import { playTrees } from './trees.ts';
import { playUpkeep } from './upkeep.ts';
import { playValues } from './values.ts';

export interface Part {
  settings: Omit<Settings, 'part' | 'seed'>;
  blueprint: Blueprint;
  /** It reads the relay's counters. */
  takesCensuses?: true;
  /** This home's feed is on. The part must lose no history, and let no event expire. */
  feedOf?: string;
  play(stage: Stage): Promise<void>;
}

const HOUR_MS = 3_600_000;
const USUAL: Blueprint = { heapMib: 384, hasTls: false, links: 'proxied', hasExactClocks: false };

function named(sizes: Record<string, number>, mark = ''): Record<string, string[]> {
  const entries = Object.entries(sizes).map(([region, size]) => [
    region,
    Array.from({ length: size }, (_, n) => `${region}-${mark}${n + 1}`),
  ]);
  return Object.fromEntries(entries);
}

function settings(
  sizes: Record<string, number>,
  retentionMs = HOUR_MS,
  maxHoldMs = HOUR_MS,
): Part['settings'] {
  return { regions: named(sizes), retentionMs, maxHoldMs, drainMs: 2000 };
}

const gateways = (sizes: Record<string, number>) => named(sizes, 'gateway-');

export const PARTS = {
  faults: {
    settings: settings({ lisbon: 5, mumbai: 3, sydney: 3 }),
    blueprint: USUAL,
    feedOf: 'lisbon',
    play: playFaults,
  },
  links: {
    settings: settings({ lisbon: 3, mumbai: 3, sydney: 3 }),
    blueprint: USUAL,
    takesCensuses: true,
    play: playLinks,
  },
  trees: {
    settings: settings({ lisbon: 3, mumbai: 1, oregon: 1, sydney: 2, virginia: 2 }),
    blueprint: USUAL,
    takesCensuses: true,
    play: playTrees,
  },
  gateways: {
    settings: {
      ...settings({ lisbon: 5, sydney: 3 }),
      gateways: gateways({ lisbon: 2, sydney: 2 }),
    },
    blueprint: USUAL,
    feedOf: 'lisbon',
    play: playGateways,
  },
  columns: {
    settings: {
      ...settings({ lisbon: 3, [LARGE_REGION]: 17 }),
      gateways: gateways({ [LARGE_REGION]: 1 }),
    },
    blueprint: { ...USUAL, heapMib: 256 },
    feedOf: 'lisbon',
    play: playColumns,
  },
  restore: {
    settings: {
      ...settings({ lisbon: 3, mumbai: 3 }),
      gateways: gateways({ lisbon: 1, mumbai: 1 }),
      restoredHome: RESTORED_HOME,
    },
    blueprint: USUAL,
    play: playRestore,
  },
  expiry: {
    settings: {
      ...settings({ lisbon: 5, mumbai: 3, sydney: 3 }, 6000, 20_000),
      gateways: gateways({ sydney: 1 }),
    },
    blueprint: USUAL,
    play: playExpiry,
  },
  repair: {
    settings: settings({ lisbon: 5, sydney: 3 }, 45_000),
    blueprint: USUAL,
    play: playRepair,
  },
  crowd: {
    settings: {
      ...settings({ lisbon: 3, mumbai: 3, sydney: 3 }, 75_000),
      gateways: gateways({ lisbon: 1, sydney: 1 }),
    },
    blueprint: { ...USUAL, hasTls: true },
    takesCensuses: true,
    play: playCrowd,
  },
  pressure: {
    settings: settings({ lisbon: 3 }),
    blueprint: { ...USUAL, heapMib: 128 },
    play: playPressure,
  },
  'pressure-tls': {
    settings: settings({ lisbon: 3 }),
    blueprint: { ...USUAL, heapMib: 128, hasTls: true },
    play: playPressure,
  },
  spill: {
    settings: settings({ lisbon: 3 }),
    blueprint: { ...USUAL, heapMib: 128, hasTls: true },
    play: playSpill,
  },
  idle: {
    settings: settings({ lisbon: 3 }, 6000),
    blueprint: { ...USUAL, heapMib: 128 },
    play: playIdle,
  },
  people: {
    settings: {
      ...settings({ lisbon: 3, sydney: 3 }),
      gateways: gateways({ lisbon: 1, sydney: 1 }),
    },
    blueprint: { ...USUAL, hasExactClocks: true },
    feedOf: 'lisbon',
    play: playPeople,
  },
  values: {
    settings: {
      ...settings({ lisbon: 3, sydney: 3 }, 6000),
      gateways: gateways({ lisbon: 1, sydney: 1 }),
    },
    blueprint: USUAL,
    play: playValues,
  },
  upkeep: {
    settings: settings({ lisbon: 5, sydney: 1 }),
    blueprint: { ...USUAL, hasTls: true, links: 'named', hasExactClocks: true },
    play: playUpkeep,
  },
} satisfies Record<string, Part>;

export type PartName = keyof typeof PARTS;

/** Rounds, one after another. A round's queues play side by side, on about sixteen cores. */
export const SCHEDULE: PartName[][][] = [
  [
    ['faults', 'expiry'],
    ['upkeep', 'restore', 'people'],
    ['links', 'gateways', 'idle'],
    ['pressure', 'pressure-tls', 'repair'],
  ],
  [['crowd'], ['trees'], ['values', 'spill']],
  [['columns']],
];
