/*
 * Makes one field of each new backend read as it would in a server with another layout.
 * The file at FIELD_NAME_PATH names the field.
 */
#include "postgres.h"

/* These options need the headers of other libraries. */
#undef ENABLE_GSS
#undef USE_OPENSSL

#include "fmgr.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "optimizer/planner.h"
#include "storage/buf_internals.h"
#include "storage/proc.h"
#include "utils/guc_tables.h"

PG_MODULE_MAGIC;

static PlannedStmt *
plan_with_subplans(Query *query, const char *text, int options, ParamListInfo parameters)
{
	PlannedStmt *plan = standard_planner(query, text, options, parameters);

	plan->subplans = lappend(plan->subplans, NULL);
	return plan;
}

/* With fewer workers in the same memory, each one's definition appears larger. */
static void
misreport_worker_count(void)
{
	static int	worker_count = 1;
#if PG_VERSION_NUM >= 160000
	struct config_generic **setting = get_guc_variables(&(int) {0});
#else
	struct config_generic **setting = get_guc_variables();
#endif

	while (strcmp((*setting)->name, "max_worker_processes") != 0)
		setting++;
	((struct config_int *) *setting)->variable = &worker_count;
}

void
_PG_init(void)
{
	char		name[64] = "";
	FILE	   *file = fopen(FIELD_NAME_PATH, "r");

	fgets(name, sizeof(name), file);
	fclose(file);
	if (strcmp(name, "user_name") == 0)
		MyProcPort->user_name = MyProcPort->database_name;
	else if (strcmp(name, "roleId") == 0)
		MyProc->roleId = MyProc->databaseId;
	else if (strcmp(name, "buf_id") == 0)
		GetBufferDescriptor(NBuffers - 1)->buf_id = 0;
	else if (strcmp(name, "worker_size") == 0)
		misreport_worker_count();
	else if (strcmp(name, "subplans") == 0)
		planner_hook = plan_with_subplans;
}
