# Measurements, not tests: see docs/storage-performance.md and docs/capacity.md.
add_executable(storage_bench EXCLUDE_FROM_ALL main.cc)
add_executable(tables_bench EXCLUDE_FROM_ALL many_tables.cc)
foreach(bench storage_bench tables_bench)
  target_link_libraries(${bench} support uw_apply uw_bench)
  if(NOT SANITIZE)
    target_link_libraries(${bench} "$<LINK_LIBRARY:WHOLE_ARCHIVE,${LIB_jemalloc}>")
  endif()
endforeach()
