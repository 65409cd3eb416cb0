import type { Lantern } from 'lantern-client';
import { useBoard, useLantern, usePresence, useStatus } from 'lantern-client/react';
import { StrictMode, useState } from 'react';
import { createRoot } from 'react-dom/client';

declare const SETTINGS: { addresses: string[]; topic: string };

type Cards = Record<string, string>;
type Props = { lantern?: Lantern };

const COLUMNS = ['todo', 'doing', 'done'];

const useCards = (lantern?: Lantern) =>
  useBoard<Cards, { card: string; column: string }>(lantern, SETTINGS.topic, {
    load: async (_, signal) => (await fetch('/board', { signal })).json(),
    apply: (cards, { data }) => ({ ...cards, [data.card]: data.column }),
    checksumOf: (cards) => cards,
  });

function Board({ lantern }: Props) {
  const { board = {}, lagMs, resets } = useCards(lantern);
  const [failed, setFailed] = useState(false);
  const [pointed, point] = useState<string | null>(null);
  const { count, members, id } = usePresence(lantern, SETTINGS.topic, pointed);
  const isEyed = (card: string) => members.some((tab) => tab.id !== id && tab.state === card);
  const move = async (card: string, column = 'todo') => {
    const query = new URLSearchParams({ card, column });
    const response = await fetch(`/move?${query}`, { method: 'POST' }).catch(() => undefined);
    setFailed(!response?.ok);
  };
  return (
    <>
      {COLUMNS.map((column, index) => (
        <fieldset key={column}>
          <legend>{column}</legend>
          {Object.keys(board)
            .filter((card) => board[card] === column)
            .map((card) => (
              <button
                type="button"
                key={card}
                onClick={() => move(card, COLUMNS[index + 1])}
                onPointerEnter={() => point(card)}
                onPointerLeave={() => point(null)}
                style={{ outline: isEyed(card) ? '2px solid orange' : undefined }}
              >
                {card}
              </button>
            ))}
        </fieldset>
      ))}
      <p>{`${count} here`}</p>
      {lagMs ? <p>{`Moves are ${Math.round(lagMs / 1000)} s behind the database.`}</p> : null}
      {resets > 0 && <p>The board was reloaded.</p>}
      {failed && <p role="alert">That move may not have been saved.</p>}
    </>
  );
}

/** A second reader of the same topic, with a snapshot and a cursor of its own. */
function Progress({ lantern }: Props) {
  const columns = Object.values(useCards(lantern).board ?? {});
  return (
    <p>{`${columns.filter((column) => column === 'done').length} of ${columns.length} done`}</p>
  );
}

function App() {
  const lantern = useLantern({ addresses: SETTINGS.addresses });
  return (
    <>
      <p role="status">{useStatus(lantern, SETTINGS.topic)}</p>
      <Board lantern={lantern} />
      <Progress lantern={lantern} />
    </>
  );
}

createRoot(document.querySelector('main') as Element).render(
  <StrictMode>
    <App />
  </StrictMode>,
);
