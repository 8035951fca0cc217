package io.nereid.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class JobQueueTest {
  @Test
  void startsTheLongestChainFirst() throws InterruptedException {
    Job build = createJob("build", 1, 1, null);
    List<Job> jobs =
        List.of(
            createJob("short", 5, 1, null),
            createJob("dependent", 30, 1, build),
            createJob("long", 20, 1, null),
            build);

    assertThat(runJobs(jobs, List.of(0), (job, _) -> createPassedResult(job)))
        .map(result -> result.job().name())
        .containsExactly("build", "dependent", "long", "short");
  }

  @Test
  void runsJobsConcurrentlyOnDisjointCpus() throws InterruptedException {
    List<Job> jobs =
        IntStream.range(0, 60).mapToObj(i -> createJob("job" + i, 1, 1 + i % 3, null)).toList();
    Set<Integer> busyCpus = ConcurrentHashMap.newKeySet();
    CountDownLatch firstJobs = new CountDownLatch(3);

    List<JobResult> results =
        runJobs(
            jobs,
            List.of(2, 3, 4, 8, 9, 10),
            (job, cpus) -> {
              boolean isExclusive =
                  cpus.stream().filter(busyCpus::add).count() == job.cost().cores();
              firstJobs.countDown();
              do {
                LockSupport.parkNanos(1_000_000);
              } while (firstJobs.getCount() > 0);
              busyCpus.removeAll(cpus);
              return isExclusive ? createPassedResult(job) : JobResult.ofFailure(job, "shared");
            });

    assertThat(results).hasSize(60).allMatch(JobResult::hasPassed);
  }

  @Test
  void failsTheDependentsOfAFailedJob() throws InterruptedException {
    Job build = createJob("build", 1, 1, null);
    List<Job> jobs = List.of(build, createJob("test", 1, 1, build));

    List<JobResult> results =
        runJobs(
            jobs,
            List.of(0, 1),
            (_, _) -> {
              throw new IllegalStateException("broken");
            });

    assertThat(results)
        .map(result -> result.tests().getFirst().reason())
        .containsExactly("java.lang.IllegalStateException: broken", "not run, since build failed");
  }

  @Test
  void fitsCostsToTheMachine() {
    assertThat(new Cost(600, 8, 12).splitAcross(32)).isEqualTo(new Cost(50, 8, 12));
    assertThat(new Cost(600, 8, 12).splitAcross(2)).isEqualTo(new Cost(600, 2, 1));
    assertThat(Affinity.parseCpuList("0-2,7,9-10")).containsExactly(0, 1, 2, 7, 9, 10);
  }

  private static List<JobResult> runJobs(
      List<Job> jobs, List<Integer> cpus, BiFunction<Job, List<Integer>, JobResult> executor)
      throws InterruptedException {
    return new JobQueue(jobs, cpus, executor).runJobs(_ -> {});
  }

  private static Job createJob(String name, int seconds, int cores, @Nullable Job prerequisite) {
    Path directory = Path.of(name);
    Cost cost = new Cost(seconds, cores, 1);
    return new Job(name, directory, List.of(), cost, directory, false, List.of(), prerequisite);
  }

  private static JobResult createPassedResult(Job job) {
    return new JobResult(job, List.of(), Duration.ZERO, Duration.ZERO);
  }
}
