! gfortran describes x(2:0) to a dummy of any rank just as it does an assumed-size array. So kedge_field has a procedure for each rank,
! for which an assumed-size array does not compile. ranks.c defines all but the scalar's.
#define JOINED(part) part
#define SUFFIX _0
#define SHAPE
#include "rank.inc"
#ifndef FORWARD
#define SUFFIX _1
#define SHAPE (:)
#include "rank.inc"
#define SUFFIX _2
#define SHAPE (:,:)
#include "rank.inc"
#define SUFFIX _3
#define SHAPE (:,:,:)
#include "rank.inc"
#define SUFFIX _4
#define SHAPE (:,:,:,:)
#include "rank.inc"
#define SUFFIX _5
#define SHAPE (:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _6
#define SHAPE (:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _7
#define SHAPE (:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _8
#define SHAPE (:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _9
#define SHAPE (:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _10
#define SHAPE (:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _11
#define SHAPE (:,:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _12
#define SHAPE (:,:,:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _13
#define SHAPE (:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _14
#define SHAPE (:,:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#define SUFFIX _15
#define SHAPE (:,:,:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "rank.inc"
#endif
