import javascript from '@eslint/js';

// tsc reports undefined names, and knows Node's globals.
export default [javascript.configs.recommended, { rules: { 'no-undef': 'off' } }];
