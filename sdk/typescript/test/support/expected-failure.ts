import { AssertionError } from 'node:assert';

/**
 * Runs the test of an open bug. It passes only if `runTest` fails an assertion, so the fix must remove the
 * call. Node.js 20 has only `todo`, which accepts both outcomes.
 */
export async function expectFailure(journalFile: string, runTest: () => unknown): Promise<void> {
  try {
    await runTest();
  } catch (error) {
    if (error instanceof AssertionError) return;
    throw error;
  }
  throw new Error(`the test of ${journalFile} passes. Remove its expectFailure and its known issue.`);
}
