import { render } from 'preact';
import { App } from './app.js';
import { Notice } from './components/basic.js';
import { describeError } from './format.js';
import { loadNetwork } from './model/api.js';

loadNetwork().then(
  (network) => render(<App network={network} />, document.body),
  (error: unknown) =>
    render(
      <Notice tone="critical" title="The console did not load.">
        {describeError(error)}
      </Notice>,
      document.body,
    ),
);
