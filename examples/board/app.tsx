import type { Lantern, Reset } from 'lantern-client';
import { useBoard, useLantern, usePresence, useStatus, useValue } from 'lantern-client/react';
import { StrictMode, useState } from 'react';
import { createRoot } from 'react-dom/client';

declare const SETTINGS: {
  addresses: string[];
  topic: string;
  newestGuest: string;
  hasAuth: boolean;
};

type Cards = Record<string, string>;
type Guest = { user: string; session: string };
type Props = { lantern?: Lantern };

const COLUMNS = ['todo', 'doing', 'done'];

const useCards = (lantern?: Lantern, onReset?: (reset: Reset) => void) =>
  useBoard<Cards, { card: string; column: string }>(lantern, SETTINGS.topic, {
    load: async (_, signal) => (await fetch('/board', { signal })).json(),
    apply: (cards, { data }) => ({ ...cards, [data.card]: data.column }),
    checksumOf: (cards) => cards,
    onReset,
  });

function Board({ lantern }: Props) {
  const [wasReloaded, setReloaded] = useState(false);
  // The outbox asks for a reload with a board's first move, which is no news to its users.
  const onReset = ({ reason }: Reset) => reason !== 'requested' && setReloaded(true);
  const { board = {}, lagMs, error } = useCards(lantern, onReset);
  const [failed, setFailed] = useState(false);
  const [pointed, point] = useState<{ card: string; column: string } | null>(null);
  // A card that moves away gets no `pointerleave`.
  if (pointed && board[pointed.card] !== pointed.column) point(null);
  const { count, members, id } = usePresence(lantern, SETTINGS.topic, pointed?.card ?? null);
  const isEyed = (card: string) => members.some((tab) => tab.id !== id && tab.state === card);
  const post = async (path: string, query: Record<string, string>) => {
    const url = `${path}?${new URLSearchParams(query)}`;
    const response = await fetch(url, { method: 'POST' }).catch(() => undefined);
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
                onClick={() => post('/move', { card, column: COLUMNS[index + 1] ?? 'todo' })}
                onPointerOver={() => point({ card, column })}
                onPointerLeave={() => point(null)}
                style={{ outline: isEyed(card) ? '2px solid orange' : undefined }}
              >
                {card}
              </button>
            ))}
        </fieldset>
      ))}
      <p>{`${count} here`}</p>
      {members
        .filter((tab) => SETTINGS.hasAuth && tab.id !== id)
        .map(({ user, id }) => (
          <button
            type="button"
            key={id}
            onClick={() => post('/remove', { user })}
          >{`Remove ${user}`}</button>
        ))}
      {lagMs ? <p>{`Moves are ${Math.round(lagMs / 1000)} s behind the database.`}</p> : null}
      {wasReloaded && <p>The board was reloaded.</p>}
      {error && <p role="alert">The board cannot be loaded just now.</p>}
      {failed && <p role="alert">That may not have been saved.</p>}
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

/** A widget needs no snapshot: it is sent the latest value at once. */
function NewestGuest({ lantern }: Props) {
  const { value } = useValue<string>(lantern, SETTINGS.newestGuest);
  return value ? <p>{`The newest guest is ${value}.`}</p> : null;
}

function App({ guest }: { guest: Guest }) {
  const [farewell, setFarewell] = useState<string>();
  const lantern = useLantern({
    addresses: SETTINGS.addresses,
    user: guest.user,
    async token() {
      const answer = await (await fetch(`/token?${new URLSearchParams(guest)}`)).json();
      setFarewell(answer.farewell);
      return answer.farewell ? null : answer; // Null tells the client that its user is signed out.
    },
  });
  const status = useStatus(lantern, SETTINGS.topic);
  if (farewell) return <p role="alert">{farewell}</p>;
  return (
    <>
      <p role="status">{status}</p>
      <p>{`You are ${guest.user}.`}</p>
      <Board lantern={lantern} />
      <Progress lantern={lantern} />
      <NewestGuest lantern={lantern} />
    </>
  );
}

async function start() {
  const guest: Guest = await (await fetch('/guest', { method: 'POST' })).json();
  createRoot(document.querySelector('main') as Element).render(
    <StrictMode>
      <App guest={guest} />
    </StrictMode>,
  );
}

void start();
