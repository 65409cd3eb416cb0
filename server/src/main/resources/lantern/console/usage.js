// The page of what projects have used.

import { adminGet } from './api.js';
import { unansweredNote } from './connections.js';
import { h, table } from './dom.js';
import { bytes, duration } from './format.js';
import { failure, linkTo, searchForm } from './pages.js';

/** @import { ProjectUsage, UsageView } from './api.js' */

const BUSIEST = '25';

/** @type {import('./pages.js').Page} */
export const usagePage = {
  form: (asked) =>
    searchForm('usage', asked, 'Usage', 'added up over all processes, since each of them started', [
      { name: 'project', label: 'Project', placeholder: 'home/project' },
    ]),

  results({ project, after }) {
    const [title, query] = project
      ? [project, { project: project.split('/').slice(0, 2).join('/') }]
      : after
        ? ['Projects by name', { after }]
        : ['The busiest projects', { busiest: BUSIEST }];
    return adminGet('cluster/usage', query).then(
      (view) => [usagePanel(title, view, project)],
      (error) => [failure(title, error)],
    );
  },
};

/** @type {(title: string, view: UsageView, asked?: string) => Element} */
function usagePanel(title, { projects, others, next, unanswered }, asked) {
  const hint =
    asked && !asked.includes('/') && ` A project's name starts with its home: home/${asked}.`;
  const rest = { ...others, project: 'others, too many to count one by one' };
  const all =
    others.published + others.delivered + others.socket_seconds > 0
      ? [...projects, rest]
      : projects;
  const most = Math.max(1, ...all.map(({ published, delivered }) => published + delivered));
  const row = (/** @type {ProjectUsage} */ usage) => [
    usage.project,
    h('meter', {
      max: most,
      value: usage.published + usage.delivered,
      'aria-label': 'events in and out',
    }),
    usage.published.toLocaleString('en'),
    bytes(usage.published_bytes),
    usage.delivered.toLocaleString('en'),
    usage.socket_seconds > 0 ? duration(usage.socket_seconds * 1000) : '–',
  ];
  return h(
    'section',
    { 'aria-label': 'Projects', class: 'usage' },
    h(
      'h2',
      {},
      title,
      h('small'),
      h('a', { href: linkTo('usage', {}) }, 'busiest'),
      // No project's name sorts before this one.
      h('a', { href: linkTo('usage', { after: '*' }) }, 'all by name'),
    ),
    unansweredNote(unanswered),
    projects.length === 0
      ? h('p', { class: 'faint' }, 'Nothing has been counted.', hint)
      : table(
          ['Project', ' ', 'Published', 'Data published', 'Delivered', 'Time connected'],
          all.map(row),
        ),
    next && h('p', {}, h('a', { href: linkTo('usage', { after: next }) }, 'next page')),
  );
}
