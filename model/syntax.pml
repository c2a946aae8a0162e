/* The macros that raft.pml and drill.pml share. */

/* The argument of the current step. It is 0 between steps. */
byte choice;

/* SELECT sets choice to any value below limit that satisfies IS_ALLOWED, and blocks if none does. */
#define OPTION(value, limit, IS_ALLOWED) :: value < (limit) && IS_ALLOWED(value) -> choice = value
#define SELECT(limit, IS_ALLOWED) if \
  OPTION(0, limit, IS_ALLOWED) OPTION(1, limit, IS_ALLOWED) OPTION(2, limit, IS_ALLOWED) \
  OPTION(3, limit, IS_ALLOWED) OPTION(4, limit, IS_ALLOWED) OPTION(5, limit, IS_ALLOWED) \
  OPTION(6, limit, IS_ALLOWED) OPTION(7, limit, IS_ALLOWED) OPTION(8, limit, IS_ALLOWED) \
  OPTION(9, limit, IS_ALLOWED) OPTION(10, limit, IS_ALLOWED) OPTION(11, limit, IS_ALLOWED) \
  OPTION(12, limit, IS_ALLOWED) fi

/* A conditional that does not block. */
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define INCREMENT(counter, limit) counter = (limit == UNLIMITED -> 0 : counter + 1)
#define BIT(element) (1 << (element))
#define IS_IN(element, set) (((set) >> (element)) & 1)
#define COUNT(set) (IS_IN(0, set) + IS_IN(1, set) + IS_IN(2, set) + IS_IN(3, set) + \
  IS_IN(4, set) + IS_IN(5, set) + IS_IN(6, set))
