/* Who a rank is and how it behaves: from options, then KEDGE_*, then the launcher. */
#include "base.h"

#include <ctype.h>
#include <inttypes.h>
#include <strings.h>

static bool is_blank(const char *text) { return !text[strspn(text, " \t\r\n")]; }

static bool is_word(const char *text, const char *word) {
  while (isspace((unsigned char)*text)) text++;
  return !strncasecmp(text, word, strlen(word)) && is_blank(text + strlen(word));
}

/* Returns -1 unless the variable holds a whole number. */
static int env_number(const char *name) {
  const char *text = kdg_env(name);
  if (!text) return -1;
  char *end;
  long n = strtol(text, &end, 10);
  return end != text && is_blank(end) && n >= 0 && n <= INT_MAX ? (int)n : -1;
}

static int find_rank(kedge_t *k) {
  /* A batch script has SLURM_PROCID too, but only a step has a step's size. */
  static const char *const sources[][2] = {
      {"KEDGE_RANK", "KEDGE_SIZE"},
      {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
      {"PMI_RANK", "PMI_SIZE"},
      {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"},
  };
  for (size_t i = 0; i < sizeof sources / sizeof *sources; i++) {
    const char *rank = sources[i][0], *size = sources[i][1];
    if (!kdg_env(size) && (i > 0 || !kdg_env(rank))) continue;
    k->rank = env_number(rank), k->size = env_number(size);
    if (k->rank >= 0 && k->rank < k->size) return KEDGE_OK;
    return kdg_fail(k, KEDGE_EINVAL, "%s and %s must both be whole numbers, the first less than the second", rank, size);
  }
  if (kdg_env("PMIX_RANK"))
    return kdg_fail(k, KEDGE_EINVAL, "the launcher does not say how many ranks there are; use kedge_open_mpi, or set KEDGE_RANK and KEDGE_SIZE");
  k->rank = 0, k->size = 1;
  return KEDGE_OK;
}

static void random_run(char run[KEDGE_RUN_BYTES]) { snprintf(run, KEDGE_RUN_BYTES, "run-%016" PRIx64, kdg_random()); }

void kedge_new_run(char run[KEDGE_RUN_BYTES]) {
  memset(run, 0, KEDGE_RUN_BYTES);
  if (!kdg_env("KEDGE_RUN")) random_run(run);
  else if (kdg_is_name(kdg_env("KEDGE_RUN"), MAX_NAME)) kdg_renew_run(strcpy(run, kdg_env("KEDGE_RUN")), NULL);
  /* Otherwise it stays empty, and kedge_open reports what is wrong with the variable. */
}

/* Two launches must never share an ID, so each source has to be this launch's own. */
static int find_run(kedge_t *k) {
  const char *key = kdg_env("OMPI_MCA_orte_precondition_transports"), *space = kdg_env("PMIX_NAMESPACE");
  const char *job = kdg_env("SLURM_JOB_ID"), *step = kdg_env("SLURM_STEP_ID"), *restarts = kdg_env("SLURM_RESTART_COUNT");
  bool open_mpi = kdg_env("OMPI_COMM_WORLD_SIZE");
  if (k->size == 1) {
    random_run(k->run);
  } else if (open_mpi && (key || (space && strchr(space, '@')))) {
    /* Open MPI 4's namespace repeats, but its transport key is random. Version 5
     * names the launcher's host and process in the namespace, before an @. */
    snprintf(k->run, sizeof k->run, "ompi-%016" PRIx64, kdg_hash(kdg_hash(kdg_hash(0, key), space), job));
  } else if (!open_mpi && job && step && env_number("SLURM_PROCID") == k->rank && env_number("SLURM_STEP_NUM_TASKS") == k->size) {
    snprintf(k->run, sizeof k->run, "slurm-%.40s.%.20s.%.20s", job, restarts ? restarts : "0", step);
  } else if (kdg_env("PMI_JOBID")) {
    snprintf(k->run, sizeof k->run, "pmi-%016" PRIx64, kdg_hash(kdg_hash(0, kdg_env("PMI_JOBID")), restarts));
  } else {
    return kdg_fail(k, KEDGE_EINVAL,
                    "the launcher gives these %d ranks no run ID; use kedge_open_mpi or kedge run, or set KEDGE_RUN to a new value at each launch",
                    k->size);
  }
  return KEDGE_OK;
}

static const char *setting(const char *option, const char *variable) { return option && *option ? option : kdg_env(variable); }

static int set_name(kedge_t *k, char *to, const char *what, const char *name) {
  if (!kdg_is_name(name, MAX_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "the %s must be 1 to %d bytes of UTF-8, without control characters", what, MAX_NAME);
  strcpy(to, name);
  return KEDGE_OK;
}

/* strtod would follow the application's locale. */
static double parse_seconds(const char *text) {
  double value = 0, scale = 1;
  bool fraction = false;
  for (text += strspn(text, " \t"); isdigit((unsigned char)*text) || (*text == '.' && !fraction); text++) {
    if (*text == '.') fraction = true;
    else value = value * 10 + (*text - '0'), scale *= fraction ? 10 : 1;
  }
  if (is_word(text, "ms")) return value / scale / 1000;
  return is_blank(text) || is_word(text, "s") ? value / scale : -1;
}

static int set_duration(kedge_t *k, int64_t *to, double seconds, const char *variable, double otherwise) {
  if (seconds == 0) seconds = kdg_env(variable) ? parse_seconds(kdg_env(variable)) : otherwise;
  if (!(seconds > 0)) return kdg_fail(k, KEDGE_EINVAL, "%s, or its option, must be a positive number of seconds, such as %g", variable, otherwise);
  *to = kdg_nanoseconds(seconds < 1e8 ? seconds : 1e8);
  return KEDGE_OK;
}

static int set_mode(kedge_t *k, const char *mode) {
  const char *huge = kdg_env("KEDGE_HUGE_PAGES");
  k->huge_pages = !huge || is_word(huge, "1");
  if (!k->huge_pages && !is_word(huge, "0")) return kdg_fail(k, KEDGE_EINVAL, "KEDGE_HUGE_PAGES is \"%s\"; use 0 or 1", huge);
  if (!mode || is_word(mode, "auto")) k->wanted = AUTO;
  else if (is_word(mode, "cow")) k->wanted = COW;
  else if (is_word(mode, "copy")) k->wanted = COPY;
  else return kdg_fail(k, KEDGE_EINVAL, "KEDGE_SNAPSHOT is \"%s\"; use auto, cow or copy (deferred is the flag KEDGE_DEFERRED, in C and Go)", mode);
  return KEDGE_OK;
}

static int set_replaces(kedge_t *k) {
  const char *text = kdg_env("KEDGE_REPLACE");
  if (!text) return KEDGE_OK;
  char *end;
  long long id = strtoll(text, &end, 10);
  if (end == text || !is_blank(end) || id < 0 || id == LLONG_MAX)
    return kdg_fail(k, KEDGE_EINVAL, "KEDGE_REPLACE is \"%s\"; set it to the ID of the newest checkpoint that this run may push out", text);
  k->replaces = (uint64_t)id;
  return KEDGE_OK;
}

int kdg_configure(kedge_t *k, const kedge_options_t *o) {
  const char *job = setting(o->job, "KEDGE_JOB"), *run = setting(o->run, "KEDGE_RUN");
  k->crashes = kdg_env("KEDGE_REHEARSAL_CRASH_AFTER") && env_number("KEDGE_LAUNCH") == 1;
  int rehearsed = env_number(k->crashes ? "KEDGE_REHEARSAL_CRASH_AFTER" : "KEDGE_REHEARSAL_CALLS");
  k->rank = o->rank, k->size = o->size, k->rehearsed = rehearsed > 0 ? (uint64_t)rehearsed : 0;
  if (o->size && (o->rank < 0 || o->rank >= o->size))
    return kdg_fail(k, KEDGE_EINVAL, "there is no rank %d among %d; ranks count from 0", o->rank, o->size);
  int code = o->size ? KEDGE_OK : find_rank(k);
  if (!code) code = set_name(k, k->job, "job's name", job ? job : "job");
  if (!code) code = run ? set_name(k, k->run, "run's ID", run) : find_run(k);
  if (!code && !(o->run && *o->run)) kdg_renew_run(k->run, k);
  if (!code) code = set_replaces(k);
  if (!code) code = set_mode(k, setting(o->snapshot, "KEDGE_SNAPSHOT"));
  if (!code) code = set_duration(k, &k->max_stall, o->max_stall_s, "KEDGE_MAX_STALL", 0.5);
  if (!code) code = set_duration(k, &k->required_timeout, o->required_timeout_s, "KEDGE_REQUIRED_TIMEOUT", 600);
  return code;
}
