# Runs after the manual is installed, and rewrites its links to files outside it.

set(root "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/holdfast")
file(GLOB_RECURSE pages "${root}/*.md")
foreach(page ${pages})
  file(READ "${page}" text)
  while(text MATCHES "\n\\[([^]\n]+)\\]: ([^\n]+)")
    string(REPLACE "${CMAKE_MATCH_0}" "" text "${text}")
    string(REPLACE "][${CMAKE_MATCH_1}]" "](${CMAKE_MATCH_2})" text "${text}")
  endwhile()
  string(REGEX REPLACE "\\]\\(([./]*)packaging/(examples|prometheus)" "](\\1../../holdfast/\\2" text "${text}")
  string(REGEX REPLACE "\\[([^]]+)\\]\\([./]*((bench|journal|packaging|python|scripts|src|tests)/[^)#]*)[^)]*\\)"
         "\\1 (`\\2` in the source tree)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
