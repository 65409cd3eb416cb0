// The pages beside the cluster's. The URL's fragment holds the question, so a link can go in a ticket.

import { byId, h } from './dom.js';

/** @typedef {Record<string, string>} Asked */
/** @typedef {{form: (asked: Asked) => Element, results: (asked: Asked) => Promise<import('./dom.js').Child[]>}} Page */

/** @type {(page: string, asked: Asked) => string} */
export function linkTo(page, asked) {
  const query = new URLSearchParams(Object.entries(asked).filter(([, value]) => value));
  return query.size ? `#${page}?${query}` : `#${page}`;
}

/** Shows the page that the URL names, from now on. @param {Map<string, Page>} pages */
export function followLinks(pages) {
  const open = async () => {
    const [name = '', query] = location.hash.slice(1).split('?');
    const page = pages.get(name);
    for (const tab of byId('tabs').querySelectorAll('a')) {
      tab.ariaCurrent = tab.hash === `#${page ? name : 'cluster'}` ? 'page' : null;
    }
    byId('overview').hidden = !!page;
    byId('inquiry').hidden = !page;
    byId('inquiry').replaceChildren();
    if (!page) return;
    const asked = Object.fromEntries(new URLSearchParams(query));
    // If another question is asked meanwhile, this has left the page, and its answer goes nowhere.
    const waiting = h('p', { class: 'faint' }, 'Asking every process…');
    byId('inquiry').append(page.form(asked), waiting);
    byId('inquiry').querySelector('input')?.focus({ preventScroll: true });
    waiting.replaceWith(...h('div', {}, await page.results(asked)).childNodes);
  };
  addEventListener('hashchange', open);
  void open();
}

/** @type {(page: string, asked: Asked, title: string, hint: string, fields: ({name: string, label: string} & Asked)[]) => Element} */
export function searchForm(page, asked, title, hint, fields) {
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    const entered = new FormData(/** @type {HTMLFormElement} */ (event.target));
    const link = linkTo(
      page,
      Object.fromEntries(
        fields.map(({ name, type }) => [name, toLink(type, `${entered.get(name)}`.trim())]),
      ),
    );
    if (link === location.hash) dispatchEvent(new Event('hashchange'));
    else location.hash = link;
  };
  return h(
    'section',
    {},
    h('h2', {}, title, h('small', {}, hint)),
    h(
      'form',
      { onsubmit },
      fields.map(({ label, ...field }) =>
        h(
          'label',
          {},
          label,
          h('input', {
            ...field,
            value: toField(field.type, asked[field.name] ?? ''),
            spellcheck: 'false',
          }),
        ),
      ),
      h('button', { class: 'primary', type: 'submit' }, 'Look up'),
    ),
  );
}

/** @type {(type: string | undefined, text: string) => boolean} */
const isTime = (type, text) => type === 'datetime-local' && !Number.isNaN(Date.parse(text));

/** A field's time is in the browser's zone, and a link's in UTC. @type {(type: string | undefined, text: string) => string} */
const toLink = (type, text) => (isTime(type, text) ? new Date(text).toISOString() : text);

/** @type {typeof toLink} */
function toField(type, text) {
  if (!isTime(type, text)) return text;
  const time = new Date(text);
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** @type {(title: string, error: Error) => Element} */
export const failure = (title, { message }) =>
  h('section', {}, h('h2', {}, title), h('p', { class: 'refusal', role: 'alert' }, message));
